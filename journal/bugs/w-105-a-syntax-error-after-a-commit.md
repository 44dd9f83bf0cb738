# W-105: A string with a syntax error committed its first part

**How it showed.** `UPDATE …; COMMIT; SELEC 1` committed. PostgreSQL parses the whole string first, and runs none of it.

**Cause.** Each statement is parsed when its turn comes.

**Fix.** The statements after a string's first `COMMIT` are parsed before anything runs.

The first fix left out `COPY`, `LOCK`, `PREPARE`, `DECLARE`, `EXECUTE`, and the statements about roles, privileges, schemas, sequences, names and comments. They are now parsed too.
The parser of privileges looks names up as it reads, so it can now run without a catalog.

**Tests.** The cases of W-105. `a_string_of_statements_is_one_transaction` had expected the commit. Its string now fails on an unknown column, and it has a second one with the syntax error.

**Cost.** The statements after a `COMMIT` are parsed twice, and a string of several statements is split twice. Valid syntax that Silt answers with `42601` now stops the earlier `COMMIT` too.
