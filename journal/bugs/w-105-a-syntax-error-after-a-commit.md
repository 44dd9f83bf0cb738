# W-105: A string with a syntax error committed its first part (open)

**How it showed.** `UPDATE …; COMMIT; SELEC 1` committed. PostgreSQL parses the whole string first, and runs none of it.

**Cause.** Each statement is parsed when its turn comes.

**Fix.** The statements after a string's first `COMMIT` are parsed before anything runs.

**What is left.** `COPY`, `LOCK`, the query of a `PREPARE` or `DECLARE`, and the statements about roles, privileges, schemas, sequences, names and comments are still read in full only as they run, some
of them against the catalog. A mistake in one of those leaves the earlier `COMMIT` in force. The client is sent that commit's tag.

**Tests.** The cases of W-105. `a_string_of_statements_is_one_transaction` had expected the commit. Its string now fails on an unknown column, and it has a second one with the syntax error.

**Cost.** The statements after a `COMMIT` are parsed twice, and a string of several statements is split twice. Valid syntax that Silt answers with `42601` now stops the earlier `COMMIT` too.
