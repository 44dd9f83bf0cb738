# D-101: A ratio differs from its own copy

**How it showed.** In an independent review of [D-85](d-85-rounded-numbers-decide.md), `(j ->> 'ratio')::numeric = a / b` was false for the row that the JSON was made from. A ratio that a client had read found no row
as `coalesce($1, 0)`, or as a column of a subquery, so a page could repeat or skip a row. Both had been right.

**Cause.** The copy has 16 places, and was compared with all the digits of the quotient. Only a stored `NUMERIC`, and a constant that is compared at once, were known as possible copies.

**Fix.** A cast of a text or a float has a provenance of its own, which is not compared with that of a quotient. A constant that is spelled as a ratio is shown is opaque wherever it stands.

**Tests.** `digits.a_ratio_equals_its_copy_in_a_text`, and `digits.a_ratio_that_a_client_has_read_finds_its_row_from_inside_an_expression`.

**Cost.** A cast and a quotient are compared by 16 places, as they were before D-85. That is a part of D-23.
