# AR-6: A load and a first `silt up` do not tell of a refusal by KMS (open)

**Found by** an independent test, by a model.

**How it showed.** With a mock store, a load without `kms:Decrypt` was told that the store refuses the node's credentials. With the key of a new bucket disabled, `silt up` said nothing for the 130 s that were watched.

**Cause,** as read. The errors of other buckets do not pass through the advice that those of the cluster's store get. `silt up` checks the store only by a listing, which needs no key.

**Fix.** None has been tried yet.

**Test.** Its case in `tests/bugs/store/refused_keys.py`, which is expected to fail.
