# K-9: The `NaN` of a sum was below all numbers

**Who found it.** The directed review of `d69194e`.

**How it showed.** For a group with both infinities, `HAVING sum(x) < 0` passed.

**Cause.** The processor gives that `NaN` a sign, by which Arrow orders it. Only arithmetic took the sign off.

**Fix.** Every float that an aggregate or a window gives passes through `one_nan`.

**Test.** `equal_values.slt`.

**Cost.** One more projection. The shortcut for the top groups no longer sees a sum of floats.
