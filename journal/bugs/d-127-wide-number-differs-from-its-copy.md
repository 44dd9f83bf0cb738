# D-127: A quotient with a wide cast differed from its stored copy

**How it showed.** In an independent review of [D-107](d-107-wide-cast-beside-a-column.md), before any release. A table that was made from `(a / b)::numeric(65,30)` or `a::numeric(40,18) / b` did not equal that expression in most rows.

**Cause.** The comparison had PostgreSQL's digits, and the table those of the narrow decimal. A wide number was taken to have no rounded copy, which holds only until it is rounded.

**Fix.** The trace notes that rounding, and such a number is compared with a stored one as it would be stored. That is the rule of [D-85](d-85-rounded-numbers-decide.md) for other quotients.

**Test.** `digits.a_rounded_wide_number_equals_its_stored_copy`.

**Cost.** Beside a stored number of 16 places or more, such a quotient, or any wide key of groups, has 38 digits again, and fails with `22003` beyond them.
