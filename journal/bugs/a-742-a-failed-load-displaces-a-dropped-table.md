# A-742: A failed `silt load --create` displaces the dropped table of that name

**Found by** an independent test of the commands and the upgrade, by a model. No release had it.

**How it showed.** After `DROP TABLE t` and a failed load from a bucket, `UNDROP TABLE t` gave an empty table.

**Cause.** The command dropped the table that it had made, and only the last drop of a name is kept.

**Fix.** It renames the table in the same transaction. Letting no unwritten table displace another would have made `UNDROP` bring back an earlier table than the last.

**Tests.** The case of A-742.
