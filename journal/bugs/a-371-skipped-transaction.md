# A-371: A recovery that skips a transaction is missed

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** A replica skipped a mistaken `DELETE` and took over. The mirror never got the rows back.

**Cause.** The last transaction was taken as proof of all before it.

**Fix.** The source [compares its rows](../comparing-a-mirror.md) with those of a server that has restarted or been replaced.

**Test.** The cases of A-371 in `tests/bugs`.

**Cost.** That of the comparison.
