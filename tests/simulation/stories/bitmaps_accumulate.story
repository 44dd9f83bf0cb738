# A new bitmap holds the old one's rows too. StarRocks #78797 and Doris #50974 replaced where they should have merged.

upsert k1 a=1, k2 a=2, k3 a=3, k4 a=4, k5 a=5
fold
delete k1
fold
horizon
delete k2
begin fold
delete k3                # after the fold began, so it stays in the delta
publish 3
horizon
parts
scan
---
job 3 begins
tablet 1: f1.0 (rows=5 dead=3 published=2)
k4 a=4, k5 a=5

# A fold publishes nothing for a file that a compaction has taken: the compaction has yet to read it as it was.
begin compaction f1.0
delete k4
fold
parts
publish 4
parts
scan
---
job 4 begins
tablet 1: f1.0 (rows=5 dead=4 published=2)
tablet 1: f4.0 (rows=2 dead=1)
k5 a=5

# A bitmap that arrives after its file has been rewritten is passed over.
begin fold
upload 6
compact
publish 6
parts
scan
---
job 6 begins
tablet 1: f7.0 (rows=1)
k5 a=5
