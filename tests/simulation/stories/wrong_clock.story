# Markers age by time that has passed, whatever the leader's wall clock says.

create versioned
upsert k1 a=1 v=1, k2 a=2 v=1, k3 a=3 v=1
delete k1 v=5
fold
delete k2 v=5
jump 9
fold
compact
restart all
compact
upsert k1 a=0 v=4, k2 a=0 v=4
scan
---
k3 a=3 v=1

# They do expire in the end, and a restart does not take their age away.
days 5
checkpoint
restart all
compact
parts
days 4
compact
parts
---
tablet 1: f5.0 (rows=1 markers=2)
tablet 1: f6.0 (rows=1)
