# Rows that die while a job runs must die in its output too, though it has reordered them.
# Doris #48399 and DuckLake #1166 lost such deletes.

upsert k1 a=4, k2 a=3, k3 a=2, k4 a=1
begin fold
delete k1                # before the job has read anything
upload 1
upsert k2 a=0            # after it has
publish 1
parts
scan
---
job 1 begins
tablet 1: f1.0 (rows=4 dead=2), chunk (rows=1)
k4 a=1, k3 a=2, k2 a=0

# The same in a compaction. Meanwhile a fold comes and goes, and takes the newer version of k3 to another file.
begin compaction f1.0
upsert k3 a=7
fold
delete k4
publish 2
parts
scan
---
job 2 begins
tablet 1: f2.0 (rows=2 dead=2), f3.0 (rows=2)
k2 a=0, k3 a=7

# A key that dies, comes back and dies again is carried over once.
begin compaction f2.0 f3.0
delete k2
upsert k2 a=8
delete k2
publish 4
parts
restart delta
scan
---
job 4 begins
tablet 1: f4.0 (rows=2 dead=1), chunk (rows=1 dead=1)
k3 a=7
