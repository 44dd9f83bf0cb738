# Two files' bitmaps share an object. It must outlive both, even in different tablets (StarRocks #75689).

upsert k1 a=1, k2 a=2, k3 a=3, k4 a=4, k5 a=5, k6 a=6
begin split
fold
delete k1, k2, k3, k4
fold
finish split
parts
---
tablet 2: f1.0 (rows=1 dead=1 published=1)
tablet 3: f1.1 (rows=5 dead=3 published=3)

begin compaction f1.0
publish 3
horizon
checkpoint
collect
objects
scan
---
job 3 begins
objects: 1.index 1.parquet 2.bitmaps
k5 a=5, k6 a=6

compact
horizon
checkpoint
collect
objects
scan
---
objects: 5.index 5.parquet
k5 a=5, k6 a=6
