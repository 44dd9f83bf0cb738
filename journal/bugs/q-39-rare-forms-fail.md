# Q-39: Five rare forms fail

| form | cause | fix |
|---|---|---|
| `a JOIN b JOIN c ON … ON …` | The parser cannot read it. Its own option for that misreads `NATURAL JOIN`. | The tokens get the parentheses. |
| A full join's merged column, alone in a `LATERAL` | The subquery saw its own result, which has the same name. | It sees only the items before it. The three passes that hid scopes now share `syntax/src/scopes.rs`. |
| A `WITH RECURSIVE` that looked mutual | An inner `WITH` had the name of an outer query. | [Each has a name of its own](w-49-with-query-has-no-identity.md). |
| A quoted literal beside an untyped `CASE` in `VALUES` | It waited for a type that the `CASE` did not have. | Such a `CASE` counts as a text. |
| `coalesce(random_value, failing_value)` | Both were computed, so that the first was drawn once. | It is [lazy](k-46-operands-guard-nothing.md). |

**Test.** `two_spellings.slt`, `with_scopes.slt`, `guards.slt`, and the case of Q-39.

**Cost.** None.
