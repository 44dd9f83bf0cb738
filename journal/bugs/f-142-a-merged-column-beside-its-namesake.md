# F-142: `SELECT *` of a full join with `USING` fails beside a namesake

**How it showed.** An independent review of [F-132](f-132-using-beside-a-repeated-name.md) got `42702` from `SELECT * FROM a FULL JOIN b USING (k) JOIN c ON …`, where `c` has a `k` too. So does the last release. A left join is answered.

**Cause.** `spell_wildcards` gave the merged column the alias `k`, and DataFusion refuses an unqualified result beside `c.k`.

**Fix.** All the results of that name get suffixes that the client never sees, so `ORDER BY k` is still refused.

**Test.** The case of F-142.

**Cost.** None.
