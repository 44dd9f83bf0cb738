# D-102: Arithmetic on long numbers goes on after its statement has ended

**How it showed.** In an independent review of [D-85](d-85-rounded-numbers-decide.md), a condition of 40 steps on texts of 900 digits timed out, and still kept four threads busy 12 seconds later.

**Cause.** A batch passes through all the steps without yielding, and reading a long number takes quadratic time.

**Fix.** Each step asks whether its query has been cancelled, and asks again before each long text.

**Test.** `digits.arithmetic_on_long_numbers_stops_with_its_statement`.

**Cost.** None.
