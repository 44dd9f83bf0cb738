# X-8, O-5: Much of a query node's memory is in no budget

**Who found it.** The directed review of `d69194e`.

**How it showed.** Prepared statements, savepoints, wide rows of a result, a parameter that is named often, unfinished rows of `COPY`s, long
statements that were parsed without a permit, and `||` over one batch each took a node of 1 GiB past its limit.

**Cause.** Each had a limit for one session at best, and nothing added the sessions up.

**Fix.**

- `postgres.session_bytes` bounds what sessions keep, with a share for each role. Half is for what stays, which is refused when it is full.
  Half is for what passes, which waits. With one pool, a role's prepared statements could have kept it from reading a long row.
- Every parse has a permit. The estimate knows comments and all kinds of quotes, and trusts no quote after one that the parser might
  read in another way. It counts a parameter each time that it is named.
- The unfinished row of a `COPY`, and the values that an `INSERT … VALUES` has computed, are reserved in `txn.working_bytes`. A row that is
  being built takes no more values once it is too long.
- `||` is a function that asks the query's account before it builds anything.

**Tests.** `greedy_roles::what_the_sessions_of_one_role_keep_leaves_room_for_others`, `no_text_hides_its_tokens_from_the_estimate`, and the cases of both ids.

**Cost.** On a node of 1 GiB, a row of a result may have 64 MiB, and so may all the prepared statements of one role, beyond 64 KiB for each session.
Each row is measured before it is written. `EXPLAIN` shows `||` as `join_texts`.
