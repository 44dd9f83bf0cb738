# D-129: A quotient of a wide cast could not be exported

**How it showed.** In an independent review of [D-107](d-107-wide-cast-beside-a-column.md), before any release. `COPY (SELECT a / b::numeric(40,18) …) TO 's3://…'` failed with `22003`.

**Cause.** Its rows were planned as for a client, with all their digits, and then did not fit the 16 places of the Parquet column.

**Fix.** An export is planned with one scale for each column, as it was before.

**Test.** `digits.a_quotient_of_a_wide_number_can_be_exported`.

**Cost.** None that is known.
