# R-5: A running cluster takes an old copy that has no marks

**How it showed.** [A test failed now and then](../flaky-tests.md#a-copy-that-lost-its-marks), because its copy of the store had lost every mark. A model that looked for the cause asked what a running
cluster does if all its endpoints come to lead to such a copy, and that copy is old. It began the line again there, and folded into it. Each store then had rows that the other lacked, and every node
stopped when it was given the original.

**Cause.** Only marks told a running node how old its store was, and a store with none passed as new. A node that starts already demanded that such a store be whole.
Such a copy is not exotic. One that is made beside a running cluster lists marks which are gone when it comes to fetch them. And a leader's deletion of old marks that is sent again may land in a copy.

**Fix.** While a store has fewer than two records, a running node demands the same as one that starts: every object that the log refers to, or `line/incomplete`. Until then it puts no mark there, and confirms nothing.
One record is not enough, since one put can stray.

**Two strays.** That fix counted records, so two that had strayed on different occasions passed for a line. A later reading saw that, and a case showed it. The check now asks for two in a row, as the judgment of age always did.
Two in a row can stray only if the endpoint moves to the copy, back, and to the copy again, each time between a look and its put, or just after one. That is not guarded against. A record that named a random number of its
predecessor's would narrow it further, at the price of a second read for each look.

**Tests.** The cases of R-5. The second lets one mark stray, and then completes the copy.

**Cost.** None while there is a line. If `line/` is deleted under a running cluster, its nodes read the last byte of each object. If one is lost too, folds wait for the operator's consent, where they used to go on.
