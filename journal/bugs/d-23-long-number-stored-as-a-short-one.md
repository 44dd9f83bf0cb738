# D-23: A long number is stored as the short one beside it

**Closed** by [a scale for each value](../plain-numeric.md). A plain `NUMERIC` stores every digit. All its cases hold. The rest of this page is from before that.

**How it showed.** A plain `NUMERIC` takes `0.30000000000000004` for `0.3`. `DELETE … WHERE text::numeric = v` and `WHERE v <= 0.3` choose wrong rows, `DISTINCT` merges the two, and `round(v, 2)` of `0.11499999999999999` is 0.12.

**Cause.** The digits of a float or of a dumped quotient are [rounded to 16 places](d-35-quotients-of-other-programs.md), and those numbers often lie just beside a short one. Once stored, nothing tells them from it.

**An attempt that failed.** As in rounding to odd, a number that would be rounded onto one of 8 places or fewer took the next value on its own side: `0.3000000000000001`. That mended the statements above, but
made right answers wrong, and was undone as [D-125](d-125-declared-scale-rounds-away.md). It also left two long numbers that agree to 16 places as one, and neither read back as it was written.

**Why it is open.** Refusing those numbers fails whole dumps and feeds ([D-70](d-70-floats-of-a-feed-refused.md)), and refusing their comparison fails every test for a change. They need a stored scale for each value.

**Tests.** The cases of D-23, which are expected to fail.
