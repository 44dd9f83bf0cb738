# A-77: A default of `NaN` made other people's writes fail

**How it showed.** An open write to a table with `DEFAULT 'NaN'` failed with `40001` if someone added a column, or merely copied the table with `CREATE TABLE … AS`.

**Cause.** Values were compared as IEEE floats, so the table's schema differed from itself. Any DDL that read the table was taken for a migration of it.

**Fix.** A stored `NaN` equals a `NaN`. The log decides no entry by comparing two values.

**Test.** The case of A-77.

**Cost.** None.
