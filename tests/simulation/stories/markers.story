# A late change must not revive a deleted row, wherever the delete's marker has got to (ClickHouse #50346).

create versioned
upsert k1 a=1 v=1, k2 a=2 v=1
fold
delete k1 v=5, k7 v=5    # k7 never existed
fold
compact
horizon
checkpoint
restart all
parts
upsert k1 a=0 v=4, k7 a=0 v=4
scan
---
tablet 1: f3.0 (rows=1 markers=2)
k2 a=2 v=1

# A delete that races a compaction, and a key that comes back, in one index with its old marker.
begin compaction f3.0
delete k2 v=3
upsert k1 a=6 v=6
publish 4
fold
compact
parts
upsert k2 a=0 v=2, k1 a=0 v=5
scan
---
job 4 begins
tablet 1: f6.0 (rows=1 markers=2)
k1 a=6 v=6

# Markers go with their keys in a split, and are still there after a week.
days 7
begin split
fold
compact
finish split
horizon
upsert k2 a=0 v=2, k7 a=0 v=4
scan
parts
---
k1 a=6 v=6
tablet 2: f8.0 (markers=1)
tablet 3: f8.1 (rows=1 markers=1)

days 2
compact
parts
---
tablet 2:
tablet 3: f10.0 (rows=1)
