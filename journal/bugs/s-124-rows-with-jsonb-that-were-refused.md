# S-124: Some uses of rows with `JSONB` were refused, in old views too

**How it showed.** The fix of [F-92](f-92-equal-values-with-two-spellings.md) refused `array_remove`, `array_replace` and `mode` of such rows. It also refused one that had passed through a function or into an array, as a key of grouping sets or of a recursive `UNION`.
An independent review found that this stopped stored views whose answers had been right, since no number in them had two spellings.

**Fix.** The three functions and grouping sets now compare the keys of such rows.
`grouping` of such a row got `42803` under a plain `GROUP BY`, since its argument was not the key that the group had been given. Now it gets that key too.

A recursive `UNION` finds its repeats in the physical plan, which does not know which texts are `JSONB`. So its terms [mark them](../../crates/sql/src/functions/json/marked.rs). The operator compares a marked text by its key,
and takes the mark off the rows that it keeps. That also lifts the older refusal of plain `JSONB`.

**Tests.** The cases of S-124.

**Cost.** The three functions and grouping sets compute a key for each row. A recursive `UNION` parses each of its `JSONB` values once more, and copies the texts of each round.

**Attack.** An independent tester compared 481 queries with PostgreSQL 15 and with `ca3d9625`. They put 35 kinds of value through nested, correlated and empty recursions and through grouping sets.
No mark was seen in a result, and none that `ca3d9625` had answered rightly had become wrong or failed. Older faults were found: [D-146](d-146-a-group-showed-another-draw.md),
[D-147](d-147-a-null-in-a-recursion-of-json.md) and [D-150](d-149-digits-as-a-regclass.md).
