# A job that was given up on cannot commit, however far it got (Doris #39018).

upsert k1 a=1, k2 a=2
begin fold
upload 1
begin fold
abort 1
delete k1
fold
publish 1
scan
---
job 1 begins
no job can begin
publish 1: Invalid(55000)
k2 a=2

# Nor can one commit twice.
begin compaction f2.0
begin compaction f2.0
publish 3
publish 3
scan
---
job 3 begins
no job can begin
publish 3: Invalid(55000)
k2 a=2

# TRUNCATE closes the table's jobs, so none brings its rows back.
upsert k3 a=3
begin fold f3.0
upload 4
snapshot before
truncate
upsert k4 a=4
publish 4
scan
scan before
---
job 4 begins
publish 4: Invalid(55000)
k4 a=4
k2 a=2, k3 a=3
