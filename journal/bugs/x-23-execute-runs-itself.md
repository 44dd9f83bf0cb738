# X-23: A prepared statement that executes itself ends the node

**How it showed.** A fuzzer of the protocol, logged in with no privilege, overflowed the stack within a second.

**Cause.** SQL's `PREPARE` takes only queries and writes, but the protocol's `Parse` can give the name `p` to `EXECUTE p`.

**Fix.** `EXECUTE` refuses to run another `EXECUTE`.

**Tests.** `fatal_statements::a_prepared_statement_cannot_execute_itself`.

**Cost.** A chain of them that does end is refused too, with `0A000`.
