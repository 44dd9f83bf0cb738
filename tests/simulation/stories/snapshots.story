# A snapshot's rows and tombstones are of one moment, whatever is published later (Pinot #7958 and #18478).

upsert k1 a=1, k2 a=2, k3 a=3
snapshot in_delta
fold
delete k1
snapshot one_dead
delete k2
upsert k4 a=4
fold                     # publishes a bitmap of both k1 and k2
snapshot two_dead
delete k3
compact
scan in_delta
scan one_dead
scan two_dead
scan
---
k1 a=1, k2 a=2, k3 a=3
k2 a=2, k3 a=3
k3 a=3, k4 a=4
k4 a=4

# A snapshot below the horizon fails. It is never answered from what is left.
horizon
scan one_dead
---
scan one_dead: Retry
