# N-1: `price % 1` was always 0

**Who found it.** The directed review of `d69194e`.

**How it showed.** With `price NUMERIC(8,2) NOT NULL`, `DELETE … WHERE price % 1 = 0` deleted every row, and not only the whole prices.

**Cause.** DataFusion's simplifier turns `A % 1` into 0 for anything that is not a float and cannot be null.

**Fix.** The remainder of two decimals is a function of Silt's, `numeric_rem`, as that of floats already was. It has the operator's kernel and type, and the simplifier knows nothing of it.

**Test.** `decimals.slt`.

**Cost.** None.
