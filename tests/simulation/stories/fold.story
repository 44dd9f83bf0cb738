# A fold sorts by `a`, nulls last and ties by key, and leaves dead rows behind.

upsert k1 a=9, k2, k3 a=5, k4 a=5, k5 a=-1
upsert k3 a=5 b=again
delete k5
parts
fold
parts
scan
---
tablet 1: chunk (rows=6 dead=2)
tablet 1: f1.0 (rows=4)
k3 a=5 b=again, k4 a=5, k1 a=9, k2

# The next fold publishes the first file's tombstones, so nothing is left in the delta.
delete k1
upsert k2 a=0
parts
fold
parts
---
tablet 1: f1.0 (rows=4 dead=2), chunk (rows=1)
tablet 1: f1.0 (rows=4 dead=2 published=2), f2.0 (rows=1)

compact
parts
scan
---
tablet 1: f3.0 (rows=3)
k2 a=0, k3 a=5 b=again, k4 a=5

# A table whose rows have all died has no files.
delete k2, k3, k4
compact
parts
scan
---
tablet 1:
no rows
