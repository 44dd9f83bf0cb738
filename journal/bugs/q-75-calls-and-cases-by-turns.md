# Q-75: Calls and `CASE`s that nest by turns take exponential time to plan

**How it showed.** Fourteen pairs of `coalesce(CASE WHEN … THEN coalesce(CASE …` take four seconds.

**Cause.** DataFusion asks a `CASE` for its type and for whether it may be null in two walks, and a call answers either by working out both for its arguments.

**Still open.** A cast around each result would end the first walk. It was not added, because the type of a result can still change after the plan is built, and the cast would then change the answer.

**Test.** The case of Q-75.
