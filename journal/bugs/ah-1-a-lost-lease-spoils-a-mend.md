# AH-1: A copy whose lease runs out while it mends starts over

**Who found it.** An independent test of [the leases](../leases-in-the-origin.md), by a model. They caused it.

**How it showed.** A resumed copy met a full delta for over a minute. It then read all of its table again.

**Cause.** A mend gives its tables up after any error of PostgreSQL's that may come again, and the code of an idle transaction's timeout was taken for one.

**Fix.** `25P03` is among the codes that pass.

**Cost.** None.

**Test.** `held_up_copies.a_copy_whose_lease_runs_out_while_it_mends_goes_on`.
