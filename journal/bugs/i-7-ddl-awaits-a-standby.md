# I-7: DDL that awaits a standby is shown apart from its rows

**Found by** an independent test of the assumptions in the design of sources, by a model.

**How it showed.** A transaction dropped a column, added it again and set one row. Silt showed that row among the old values.

**Cause.** A look waited only for the latest transaction to be visible, and an earlier one still waited for a synchronous standby.

**Fix.** A look's own snapshot must see every transaction that has been sent.

**Test.** `ddl_that_awaits_a_standby_is_shown_with_its_rows`.

**Cost.** A source waits while a synchronous standby is away, and says so after 30 s.
