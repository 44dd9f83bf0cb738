# A-117: A `REPEATABLE READ` transaction took a second snapshot after a `COPY` of no rows

**How it showed.** An independent tester of the core found it by reading the fix of [A-112](a-112-a-second-snapshot-after-an-empty-write.md). After an empty `COPY … FROM STDIN`, a query saw a row that another had inserted since.

**Cause.** `COPY` did not note that its block had run a write.

**Fix.** It does, from the client and from a bucket.

**Test.** A case in `tests/bugs/writes/repeatable.py`, for the former.

**Cost.** That of A-112.

**The attack.** An independent tester tried a `COPY` that fails, is rolled back or stands beside a `LOCK`, and other first statements. It found [A-119](a-119-a-second-snapshot-after-an-idle-command.md). An empty `COPY` from a bucket kept its snapshot.
