# Text, patterns, arrays and JSON

PostgreSQL's regression queries showed that `array_remove` removed one element, that `||` glued two `JSONB` values together
as text, and that `regexp_replace` took the first alternative of a pattern where PostgreSQL takes the longest.

## Telling JSON from text

JSON is stored and computed as an Arrow string. The planner used to trace a column back to its table to describe it to the
client. The trace stopped at a `CASE`, a window, an aggregate, or rows in memory such as those of `RETURNING`, and nothing
kept text operators away from JSON. Three ways were considered. Only the last was built, so there are no figures to compare.

| option | why not, or why |
|---|---|
| Metadata on Arrow fields | Each of DataFusion's expressions decides for itself whether to pass metadata on. Where one drops it, JSON silently becomes text, which is the bug. |
| An Arrow type of its own | DataFusion's coercion converts among its string types unasked, and every scan of a JSON column would need a cast. |
| A pass that types the plan from the tables up | It refuses any use of JSON for which it has no rule, so a gap is an error and never a wrong answer. Execution does not change. |

The pass is `planner/text_types.rs`. `JSONB` still compares, sorts and groups as its normal text, so `1.0` differs from `1`.

## Regular expressions

Passing a pattern to the `regex` crate gave Perl's choice among matches, and read `\b`, `.` and `\d` differently. Silt now
parses the pattern itself and uses `regex-automata` only to ask where the longest match of a part ends. Groups are found by
dividing the match among the parts, by the rules in PostgreSQL's manual. That costs several searches for a match with
groups, where DataFusion needed one; it has not been timed. Back references and lookaround are refused, as they were.

## What the edge values found

`tests/differential/edges.py target/debug/silt strings arrays json` runs about 32,000 cases. Its first run found that DataFusion's `lpad`
and `rpad` panic on a negative length, so they are now Silt's own. It also found that PostgreSQL's `right(text, -2147483648)`
returns the whole text, where every other negative count drops characters. Silt returns the empty text, and the cases leave
that one value out.
