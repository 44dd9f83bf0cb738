# Q-85: A recursive `UNION` dropped rows

**How it showed.** An independent review of [K-76](k-56-order-of-arrays.md) found that a recursion over `(1, NULL, 2)`, `(1, 2, NULL)` and `(3, 3, 3)` lost the last. So did one over a null
array, an empty one and any other.

**Cause.** DataFusion takes a row to be new if its group's number is the highest so far. But a null adds nothing to a row's hash, and a group whose hash is taken is numbered after the rest of its batch.

**Fix.** The recursion runs as a `UNION ALL`, and [an operator of Silt's](../../crates/query/src/planner/workarounds/recursive_union.rs) drops the rows that either term has given before. Silt's other uses of
those numbers were read, and none relies on their order.

**Test.** `random_finds.slt`, and the case of Q-85.

**Cost.** The rows that were seen are held until the query ends, and not only until the recursion does.
