# W-12: An INTERVAL(p) default takes another column's value

**Who found it.** The directed review of `d69194e`.

**How it showed.** The second row of an `INSERT` got another column's interval, or the session panicked.

**Cause.** Rounding moved the default's bytes from the part of the row's buffer that is kept to the part that is cleared after each row.

**Fix.** A constant default is rounded once, before the first row.

**Test.** `exact_values::a_written_value_does_not_depend_on_its_neighbours_or_its_route`.

**Cost.** None.
