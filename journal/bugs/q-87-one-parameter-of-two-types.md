# Q-87: One parameter was a timestamp in one place and a date in another

**How it showed.** In an independent review, `at >= $1 AND day >= $1` with `2020-01-02 10:00` chose the rows of that day, where PostgreSQL compares the date with a timestamp. It needs a driver that sends
a string with no type, and does not ask for a description first.

**Cause.** Such a parameter is bound as a quoted literal in each place. In PostgreSQL, its first place gives it one type.

**Fix.** If it is named twice and its value has a colon, its first place is planned for its type, which is used if it is a date or a timestamp. To describe every statement with a repeated parameter would close
the class, but would make those fail whose types Silt infers otherwise than PostgreSQL.

**Test.** The case of Q-87.

**Cost.** Such a query is planned twice, and has no generic plan.
