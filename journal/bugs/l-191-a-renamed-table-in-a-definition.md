# L-191: A view's definition lost a renamed table that it named with its schema

**How it showed.** An independent tester of the operator's tools found it. After `public.orders` was renamed, a view's `s1.orders.k = public.orders.k` was shown as `s1.orders.k = orders.k`.
The inner table captured that, so the restored view had other rows, with no error. And `public.orders.*` kept its schema, and did not restore.

**Cause.** A renamed table is shown with its old name as an alias. Columns lost their schema to match that, though it might be all that told them from a namesake's. Wildcards were overlooked.

**Fix.** Wildcards lose it too. If the table has a namesake, the planner's own pass first gives each an alias, such as `"orders #1"`.

**Test.** The two cases, which restore into Silt and into PostgreSQL.

**Cost.** Such a definition is harder to read. If it also uses a whole row of one of those tables by its bare name, it fails to restore.

**The attack.** An independent tester restored 20 views, most over namesakes, before and after renamings. Only the whole row failed, which is now part of [L-196](l-196-views-that-are-not-restored-or-replaced.md).
