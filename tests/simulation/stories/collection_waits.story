# A retired file is kept until the horizon has passed it, for snapshots…

upsert k1 a=1, k2 a=2
fold
snapshot old
delete k1
compact
checkpoint
collect
objects
scan old
---
objects: 1.index 1.parquet 2.index 2.parquet
k1 a=1, k2 a=2

horizon
collect
objects
scan old
---
objects: 2.index 2.parquet
scan old: Retry

# …and until a checkpoint has, because recovery from an earlier one opens its index.
upsert k2 a=3
compact
horizon
collect
objects
restart all
scan
---
objects: 2.index 2.parquet
k2 a=3

checkpoint
collect
objects
---
objects:
