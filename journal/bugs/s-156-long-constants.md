# S-156: A comparison with all the digits of a float overflowed

**How it showed.** With asyncpg, `WHERE price > $1` of the float `0.1` got `22003`. That driver sends the float's exact value, which has 55 places, and Silt keeps 38 of them.

**Cause.** Both sides were cast to 38 places, which leaves no digit before the point.

**Fix.** `long_constants.rs` replaces a constant of over 20 places by one that has one more place than the other side, and compares alike with each of its values.

**Test.** The case.

**Cost.** None is known. A choice such as `coalesce` [still gets `22003`](s-160-sums-with-the-digits-of-a-float.md) if its result needs more than 38 digits.

**Attack.** Of about 2,000 comparisons by an independent tester, none was wrong. Those with a scalar subquery, or with a number of over 20 places, get `22003` as they did before.
