# D-143: A product with a literal such as `1e-30` is not exact

**Closed** by [a scale for each value](../plain-numeric.md). Such a literal is a plain `NUMERIC`. All its cases hold. The rest of this page is from before that.

**How it showed.** An independent audit found it among the listed differences: `1e-30 * 3 = 3e-30` was false.

**Cause.** A literal with an exponent is a float if it is below 1e-20, or from 1e38. Only a constant expression with a number of over 38 digits was computed exactly.

**Fix, in part.** A short comparison of constants that has such a literal is now exact. A short product of them is computed exactly, and becomes the nearest float if it has at most 15 digits. No result changes its type.

**What is left.** Beside a column, or in a quotient, the literal is still a float. So `k * 1e-30 = 3e-30` is false for 3, and `k * 1e-30 + 1 > 1` is false.

**What was tried.** To read the literal as a `NUMERIC` was tried by writing that cast, in ten expressions. Two became exact, and the other eight became worse:

| With `k` 3 and `m` 1.55 | As a float | As a `NUMERIC` |
|---|---|---|
| `m * 1e-30`, its sum and its average | 1.55e-30, to 16 digits | 2e-30 |
| `k * 1e-30 * 1e-30` and `k * 1e-30 / 7` | Right to 15 digits | 0 |
| `k / 1e-30`, `m / 1e-30` and `k * 1e-30 + 1e9` | Right to 15 digits | `22003` |

Nor does `1e40` or `6.62607015e-34` fit a `NUMERIC` at all. An exact answer needs a scale for each value, as [K-20](k-20-edges-of-types.md) does.
A refusal was not built. It would stop every stored view that converts units so, though its answers are right to 15 digits.

**Tests.** The cases of D-143. That of a column is expected to fail.

**Cost.** None is known.

**Attack.** An independent tester tried about 40 products, comparisons and calls of such constants, also as grouping keys. `round(2.5 * 1e-30 * 1e30)` is now 2, since a float's tie goes to the even number.
It is 3 in PostgreSQL, and was 3 before by the luck of a rounding error. A unary plus keeps a comparison from being exact. Both belong to what is left.
