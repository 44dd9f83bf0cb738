# D-105: A cast to `numeric(65,30)` fails from 100,000,000 where it is only compared with a constant

**How it showed.** In an independent review of K-91, `WHERE n::numeric(65,30) > 125.5` failed with `22003` for a value of 3,000,000,000. It had been right.

**Cause.** K-91 makes every such cast one to 38 digits, of which 30 are places.

**Fix.** `dialect/wide_casts.rs` left the cast its 256 bits where it is compared only with plain, unsigned numbers and other such casts, or is cast to an exact number. [D-107](d-107-wide-cast-beside-a-column.md) was the rest, and its fix has replaced this one.

**Test.** `digits.a_large_value_in_a_wide_numeric_is_compared_with_a_constant`.

**Cost.** None.
