# S-124: Some uses of rows with `JSONB` were refused, in old views too (open)

**How it showed.** The fix of [F-92](f-92-equal-values-with-two-spellings.md) refused `array_remove`, `array_replace` and `mode` of such rows. It also refused one that had passed through a function or into an array, as a key of grouping sets or of a recursive `UNION`.
An independent review found that this stopped stored views whose answers had been right, since no number in them had two spellings.

**Fix, in part.** The three functions and grouping sets now compare the keys of such rows.
`grouping` of such a row got `42803` under a plain `GROUP BY`, since its argument was not the key that the group had been given. Now it gets that key too.

**What is left.** A recursive `UNION` of them gets `0A000`, as one of plain `JSONB` always has. It finds repeats in the physical plan, which does not know which texts are `JSONB`. To lift the refusal would keep both `1.0` and `1`.
Write `UNION ALL`, or cast the rows to text.

**Tests.** The cases of S-124. That of the recursion is expected to fail.
