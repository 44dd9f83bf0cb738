# O-122: A lone write failed if its table was replaced more often than it could finish

**How it showed.** In an independent review of [A-75](a-75-update-across-a-truncate.md), one client kept dropping and creating a table, in one transaction. Another's slow `UPDATE` started over 32 times and got `40001`.

**Cause.** The statement locked the table that it had read, which was gone. So nothing waited for its next try.

**Fix.** It locks the table that now has the name.

**Test.** The case.

**Cost.** The next replacement waits for that try.
