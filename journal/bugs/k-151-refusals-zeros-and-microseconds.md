# K-151 to K-154: Two refusals stop old definitions, and two totals are a hair off

**How it showed.** An independent review of [K-136](k-136-rare-calls.md) made views and defaults with three earlier builds, and then upgraded.

- A table whose default had `to_char(…, '99V00')` refused every insert (K-151).
- A view with `bit_xor` over a moving frame was refused, though it had been right (K-152).

It also followed up what earlier comparisons with PostgreSQL had left.

- The `sum` of only `-0` was `0`, and its ordered or moving `avg` was `-0`. PostgreSQL has each the other way round (K-153).
- About one average or quotient of intervals in a million was a microsecond off (K-154).

**Cause.** The first two were refused where they could have been answered. The totals started from the other zero. The fractions of days were added in another order than PostgreSQL's.

**Fix.** Only a `9` after `V` multiplies. `bit_xor` in a window counts its values. The totals have PostgreSQL's zeros and its order.

**Tests.** The four cases of `calls.py` that name them.

**Cost.** A batch of floats that add up to zero is added a second time.

**Two more.** A path through a repeated name of `JSON` ([D-140](d-140-a-path-through-a-repeated-name.md)) and the offsets of some zones before 1970 ([D-142](d-142-zones-before-1970.md)) were first taken for mere differences.
