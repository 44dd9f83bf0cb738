# F-142: `SELECT *` of a full join with `USING` fails beside a namesake (open)

**How it showed.** An independent review of [F-132](f-132-using-beside-a-repeated-name.md) got `42702` from `SELECT * FROM a FULL JOIN b USING (k) JOIN c ON …`, where `c` has a `k` too. So does the last release. A left join is answered.

**Cause.** It seems to be that `spell_wildcards` gives the merged column the alias `k`, and DataFusion refuses an unqualified result beside `c.k`.

**What was tried.** Nothing. The later column could get a suffix that the client never sees, as in F-132.

**Test.** The case of F-142, which is expected to fail.
