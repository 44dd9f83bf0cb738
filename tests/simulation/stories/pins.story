# A snapshot that is pinned in the log outlasts the memory of both replicas. One that is not, does not.

upsert k1 a=1, k2 a=2, k3 a=3, k4 a=4
fold
delete k1
fold
delete k2
upsert k5 a=5, k6 a=6
delete k5
pin first
snapshot unpinned
upsert k3 a=30, k7 a=7
pin second
delete k6

# Until a pin is saved, the horizon stops at it, and a restart replays the log through it.
fold
horizon
restart delta
scan first
---
k3 a=3, k4 a=4, k6 a=6

# A checkpoint saves the pins that it passes. Here their chunks are folded, their files rewritten and their tablet split.
begin split
fold
compact
finish split
upsert k4 a=40
pin third
upsert k8 a=8
checkpoint
restart log
restart delta
scan first
scan second
scan third
scan unpinned
---
k3 a=3, k4 a=4, k6 a=6
k4 a=4, k6 a=6, k3 a=30, k7 a=7
k7 a=7, k4 a=40, k3 a=30
scan unpinned: Retry

# From then on they need nothing but the bucket.
truncate
checkpoint
horizon
collect
restart all
scan first
scan second
scan third
scan
---
k3 a=3, k4 a=4, k6 a=6
k4 a=4, k6 a=6, k3 a=30, k7 a=7
k7 a=7, k4 a=40, k3 a=30
no rows

unpin
collect
objects
scan first
---
objects:
scan first: Retry
