# A split is driven by ordinary jobs, and writes and folds go on all the while.

upsert k1 a=1, k2 a=2, k3 a=3, k4 a=4
fold
upsert k5 a=5, k6 a=6
begin fold
begin split
upsert k7 a=7, k8 a=8
delete k5
publish 2                # begun before the split, so its file straddles the split ranges
finish split
parts
---
job 2 begins
finish split: Invalid(55000)
tablet 1: f1.0 (rows=4), f2.0 (rows=2 dead=1), chunk (rows=2)

fold
begin compaction f1.0 f2.0
delete k1
merge k2 b=x
finish split
checkpoint
publish 4
snapshot whole
finish split
parts
scan
---
job 4 begins
finish split: Invalid(55000)
tablet 2: f3.0 (rows=2), f4.0 (rows=1)
tablet 3: f4.1 (rows=4 dead=2), chunk (rows=1)
k7 a=7, k8 a=8, k4 a=4, k3 a=3, k6 a=6, k2 a=2 b=x

# The new tablets recover from the old one's pack.
delete k6
upsert k3 a=30
scan whole
restart all
scan
fold
compact
parts
---
k7 a=7, k8 a=8, k4 a=4, k3 a=3, k6 a=6, k2 a=2 b=x
k7 a=7, k8 a=8, k4 a=4, k2 a=2 b=x, k3 a=30
tablet 2: f7.0 (rows=3)
tablet 3: f8.0 (rows=2)
