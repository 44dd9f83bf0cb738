# K-91: A cast to a `NUMERIC` of over 38 digits loses its fraction in a function

**How it showed.** In DataFusion's tests, `round(CAST('-125.55' AS numeric(40,2)), 1)` was -126. So was its `floor`, and `abs` of 1.25 as a `numeric(65,30)` was 1.

**The cause.** The cast was left to DataFusion, which made a decimal of 256 bits. Silt's functions know only those of 128, and took it for a whole number.

**The fix.** `limit_precision` makes it a cast to 38 digits with the same scale, so the wider decimal never arises.

**The test.** `corpora.a_cast_to_a_wide_numeric_keeps_its_fraction`.

**The cost.** A value that needs more than 38 digits at that scale fails with `22003` even where it is only compared: as a `numeric(65,30)`, one of 100,000,000 or more. [D-107](d-107-wide-cast-beside-a-column.md) has since lifted that for most uses. A scale of over 38 is refused with `0A000`.
Both hold for stored views too.
