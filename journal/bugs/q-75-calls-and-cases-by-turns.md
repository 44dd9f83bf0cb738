# Q-75: Calls and `CASE`s that nest by turns take exponential time to plan

**How it showed.** Fourteen pairs of `coalesce(CASE WHEN … THEN coalesce(CASE …` took four seconds, and twenty took minutes.

**Cause.** DataFusion asks a `CASE` for its type and for whether it may be null in two walks, and a call answers either by working out both for its arguments.

**Fix.** A `CASE` with three such pairs in a result gets a first branch that no row takes, and whose result is null. That ends the second walk. Sixty pairs take about two seconds in an unoptimised build.
A cast around each result would end the first walk, but the type of a result can still change after the plan is built, and the cast would then change the answer.

**Test.** The case of Q-75.

**Cost.** Such a `CASE` is never simplified, and is always taken to be nullable.
