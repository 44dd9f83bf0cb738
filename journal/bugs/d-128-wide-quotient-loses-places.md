# D-128: A quotient of a wide number ended in zeros

**How it showed.** In an independent review of [D-107](d-107-wide-cast-beside-a-column.md), before any release. `max(a::numeric(65,30)) / 7` had 16 right places and then 14 zeros. So had a quotient of `nullif` or `greatest`.

**Cause.** Those work on keys, which have no zeros at their end, and a quotient takes its places from its operands.

**Fix.** A wide operand of a division gets the places of its type back.

**Test.** `digits.a_quotient_of_a_wide_number_has_all_its_places`.

**Cost.** None that is known.
