# D-70, D-71: Everyday writes from a feed of floats were refused, and a quotient could be taken for a key

**How it showed.** An independent review of the fix of [K-40](k-40-cast-makes-two-keys-one.md) ran 78 everyday writes over a staging view of JSON in which one price was `0.30000000000000004`.
Forty of them, which had worked before, failed with `22003`: `MERGE … USING (SELECT … WHERE price > 0)`, `WHEN MATCHED AND s.price = t.price`, `EXCEPT`, and removing duplicates with `PARTITION BY` (D-70).
And `MERGE … ON k = wei / 1e18` and `DELETE … WHERE k <> n::numeric` still chose the wrong rows (D-71).

**Cause.** Any cast that reached a comparison had to be exact, whatever it was compared with. No quotient had to be, and nothing did under `<>`.

**Fix.** What is asked of a value now depends on the other operand.

| compared with | what is refused |
|---|---|
| a constant | a number that is rounded onto it, since rounding cannot carry a number past it |
| a key column of the written table | any cast that rounds, and under an equality also a quotient or a product |
| anything else, or after arithmetic | a number that is not spelled as a float is, or that is rounded onto a constant of the statement |

**Test.** `plain_numeric.slt`.

**Cost.** A float's seventeenth place may again decide a comparison with an ordinary column, or one after arithmetic. That is part of D-23, and has a case. Such a column holds the rounded number,
so in a test for a change only rounding both sides gives PostgreSQL's answer. A key is known by its name, so a source's column of that name is held to the same rule.

**What is left.** A key that is made from such a float is still refused, also as text or as a hash, because two rows could become one.
