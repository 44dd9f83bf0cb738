# What an open job has uploaded is not garbage, though nothing refers to it yet (SlateDB #352).

upsert k1 a=1
begin fold
upload 1
checkpoint
horizon
collect
publish 1
scan
---
job 1 begins
k1 a=1

# Once the job is closed, it is.
begin compaction f1.0
upload 2
abort 2
objects
collect
objects
---
job 2 begins
objects: 1.index 1.parquet 2.index 2.parquet
objects: 1.index 1.parquet

# A runner that was only paused wakes after its objects were collected. The fence is in the log, where no collection
# can erase it (SlateDB #1622).
begin compaction f1.0
upload 3
abort 3
collect
publish 3
objects
scan
---
job 3 begins
publish 3: Invalid(55000)
objects: 1.index 1.parquet
k1 a=1
