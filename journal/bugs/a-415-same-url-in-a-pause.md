# A-415: The same URL with no password does not confirm a new server

**Found by** an independent test of the comparison of mirrors, by a model.

**How it showed.** `CONNECTION` gave the URL again in a pause, and the source still stopped at the new server. The fix of A-383 caused it.

**Cause.** Nothing that the catalog keeps had changed, so the source could not tell that it was meant.

**Fix.** Such a URL takes the new server's identity, as it did before.

**Test.** The cases of A-415 in `tests/bugs`.

**Cost.** Giving it again after a failover costs a copy.
