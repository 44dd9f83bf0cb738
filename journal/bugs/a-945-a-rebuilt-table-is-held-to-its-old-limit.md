# A-945: After `UNDROP`, a table that was rebuilt and widened stops at its old limit

**Found by** an independent test of shared sequences, by a model.

**How it showed.** `t` was rebuilt by `LIKE t_old`, widened, and close to the largest `INT`. After `UNDROP t_old`, its inserts got `2200H` at that limit.

**Cause, by reading.** Since the fix of A-745 it borrows again, unless it has already passed the limit.

**At first.** That fix is kept, because A-745 replaced rows. Dropping `t_old` again ends this.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-945.
