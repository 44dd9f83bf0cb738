# A job writes the schema that it began with, whatever becomes of the table meanwhile.

upsert k1 a=2 b=x, k2 a=1 b=y, k3 a=3 b=z
begin fold
add c=7
widen a
delete k2
upsert k4 a=0.5 c=8
publish 1
scan
---
job 1 begins
k1 a=2.0 b=x c=7, k3 a=3.0 b=z c=7, k4 a=0.5 c=8

# Three shapes go into one job. A column that is dropped and added again does not get its old values back.
drop c
add c=9
upsert k5 a=2.5 c=1
begin fold f1.0
delete k3
publish 2
scan
---
job 2 begins
k4 a=0.5 c=9, k1 a=2.0 b=x c=9, k5 a=2.5 c=1

# Without its sort column the table is ordered by key.
drop a
compact
scan
---
k1 b=x c=9, k4 c=9, k5 c=1
