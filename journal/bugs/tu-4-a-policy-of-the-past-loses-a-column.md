# TU-4: In the past, a policy passes every row once its subquery's column has been dropped

**Found by** an independent test of row-level security, by a model. No release had it.

**How it showed.** The owner deleted a hidden row, lifted the policy, and dropped the column that its subquery had read. Under `silt.as_of`, a tenant then read that row.

**Cause.** A role that does not own a table sees its past without the columns that have been dropped since. The policy of then was planned over that, so its bare name meant the judged row's column.

**Fix.** A policy of the past already needed its views to be unchanged. It now needs the same of its tables' columns, or the query gets `42501`.

**Test.** Its case in `tests/bugs/security/stale_policies.py`.

**Cost.** That refuses even if the dropped column was not used, since a column can also be named by its place.
