# Recovery must replay a delete and a reinsert in the order that they were applied (StarRocks #78313, Doris #41701).

upsert k1 a=1, k2 a=2, k3 a=3
fold
delete k1
upsert k1 a=10, k2 a=20
delete k2
checkpoint               # so far in a pack, and the rest in the log's tail
upsert k2 a=21
delete k3
upsert k3 a=30
delete k1
scan
restart all
scan
---
k2 a=21, k3 a=30
k2 a=21, k3 a=30

# A job that is open across a checkpoint and a restart still has the deletes from either side carried over.
begin fold f1.0
upload 2
delete k2
checkpoint
restart delta
upsert k3 a=31
publish 2
parts
scan
restart all
scan
---
job 2 begins
tablet 1: f2.0 (rows=2 dead=2), chunk (rows=1)
k3 a=31
k3 a=31
