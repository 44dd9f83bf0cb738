# A partial update is merged onto the version that is live at its own LSN, not the one that its writer read.

upsert k1 a=1 b=old, k2 a=2 b=old, k3 a=3 b=old
fold
snapshot read
delete k1                # Doris #36210 filled in from the deleted row
merge k2 b=racing
merge k1 a=10, k2 a=20, k3 a=30 @read
scan
---
k1 a=10, k2 a=20 b=racing, k3 a=30 b=old

# While a fold is open, the newer version is still in the delta.
snapshot read
merge k3 b=racing
begin fold
upload 2
merge k3 a=31 @read
publish 2
scan
---
job 2 begins
k1 a=10, k2 a=20 b=racing, k3 a=31 b=racing

# Once it has gone to a file, apply could not find it without the store. So the log refuses the hint, and none of
# the transaction is applied (Doris #30366).
snapshot read
merge k3 b=newest
fold
merge k2 a=22, k3 a=32 @read
scan
merge k2 a=22, k3 a=32
restart delta
scan
---
the hint is refused
k1 a=10, k2 a=20 b=racing, k3 a=31 b=newest
k1 a=10, k2 a=22 b=racing, k3 a=32 b=newest
