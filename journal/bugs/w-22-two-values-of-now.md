# W-22: now() has two values in one statement

**Who found it.** The directed review of `d69194e`.

**How it showed.** The defaults `now()` and `now() + interval '1 day'` of one row differed by more than a day.

**Cause.** A bare `now()` was when the transaction first wrote, and any other was when one of the statement's inner queries began.

**Fix.** Every query that a write runs is given the transaction's time. Only `clock_timestamp` and `statement_timestamp` still read the clock.

**Test.** `exact_values::a_written_value_does_not_depend_on_its_neighbours_or_its_route`.

**Cost.** Each inner query copies the session's settings.
