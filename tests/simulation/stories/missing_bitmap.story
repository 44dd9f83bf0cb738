# Deletes from an old file outlive the delta and the log (Doris #22437).

upsert k1 a=1, k2 a=2, k3 a=3
fold
delete k1
fold
horizon
checkpoint
collect
restart all
scan
---
k2 a=2, k3 a=3

# A bitmap that is missing is not an empty one (Doris #41309). No scan or job may bring k1 back.
# A job asks the replicas which rows are dead instead, and so a fold replaces the bitmap.
lose f1.0 bitmap
scan
begin compaction f1.0
upload 3
abort 3
delete k2
fold
parts
scan
---
scan: Corrupt
job 3 begins
tablet 1: f1.0 (rows=3 dead=2 published=2)
k3 a=3
