# Row-level security

A dashboard's viewers are outsiders, and the only way to show each its own rows was a `security_barrier` view. A trial as a new user found that such a view lost its rollups, and that a
role's time limit ended at `SET ROLE`.

## Where policies are applied

| option | why not, or why |
|---|---|
| In the scan, as a mask | Every shortcut that skips the scan would need its own copy: rollups, summaries, look-ups and counts from metadata. |
| As a pass over the finished plan | Views are planned once for all their uses, so the pass would not know whose policies a scan is under. |
| **Where a name becomes a table** | The one way into a plan. The table becomes a view behind a barrier, and all that follows sees ordinary conditions. |

Barriers used to last until the physical plan, which hid the scan from view matching, key filters and look-ups. Only the logical optimiser moves expressions, so a barrier over one table now goes as soon as that
has run. Matching looks through the others. It may then compute a reader's expression on hidden rows, but a piece that fails only makes the query scan, and no message of it is shown.

## What a tile costs

A plan that has asked anything of its session was never cached, so every tile under a policy would have been planned anew. A plan for each tenant would overflow the cache's 512. So `column = current_setting(…)` becomes one more
placeholder of the generic plan. Plans are also kept apart by the roles that policies name, or an owner and a viewer would keep replacing each other's.

The viewers' eight tiles, prepared, on 100,000 orders with the three views declared and games drawn as the data's are. The figure is one query node's CPU for a tile, less its idle use, in ms, over 400 tiles, or 64 with the subquery. The variants
alternated. The build was **unoptimised** and the machine busy, so only the ratios mean anything. Each `SET` was a round trip of its own.

| variant | first cluster | second cluster | tiles from rollups |
|---|---|---|---|
| `game_id = $2` in the query | 4.11, 3.55, 4.25 | 4.03, 3.33, 3.67 | all |
| The same, after a `SET` that nothing reads | | 3.88, 3.63, 4.11 | all |
| A policy on the setting | 4.74, 3.91, 4.65 | 4.03, 3.81, 4.15 | all |
| A policy with a subquery of entitlements | 34.7, 34.1, 38.4 | | 7 of 8 |

The policy costs 1 to 5% more than the plain query after the same `SET`. With the `SET` it is 0 to 15% more, and 12% at the median, against a target of a tenth. An optimised build has not been timed.

The subquery costs nine times as much. It is planned for each query, and reads every game's cells before its join. The tile that scans has a `LIKE`, which stays above the barrier, so it does not imply its view's condition. To run the subquery first,
and bind its values as a list, would mend all three. That is not built.

## How a condition is kept

A view follows a renamed column by wrapping its table in a subquery. `CREATE POLICY` has no `FROM` to wrap, and a dump must print it. So the table's own columns are numbers in the text. The tables of
its subqueries are followed as a view's are.

To tell an own column from a subquery's takes the planner's scopes. The syntax-only scopes that serve views may guess, in a direction that is safe for them. Here either wrong guess changes the rows. So the planner is asked,
with the name taken from the table, for the fewest places that must be numbered.

## Smaller choices

- **`EXPLAIN` shows the logical plan.** Leaving the counts out of the physical one is not enough: its partitions, build sides and pruned scans all follow the hidden rows.
- **A clone has its original's policies.** Default privileges would otherwise open every row of it.
- **`REPEATABLE READ` gets `40001` when its policies change.** PostgreSQL makes the change wait for such a transaction, and Silt has no such lock.
- **A bound owner cannot alter a table in a way that reads its rows.** A change of key writes back what it has read, and would have lost the hidden ones.
- **A query of the past whose policy reads today's tables runs on one node, with no rollups.** It may scan one table at two snapshots.

## An independent test

A model that wrote none of this read the change, and then tried it as a client, with PostgreSQL 15 as the judge where that has the feature.

| what it found | what was done |
|---|---|
| A materialized view over a `security_invoker` view showed its *reader's* rows, more or fewer than PostgreSQL's. | Its owner invokes all that is under it. A view's plan is now kept for each materialized view above it. |
| That first fix let whoever owned a view in between take the rights of the materialized view's owner, by redefining it. PostgreSQL allows that too, but only at a refresh. | Such a read gets `0A000`. |
| A policy of the past read today's views. A reader made its own view under a dropped one's name, and saw rows that had been deleted before the policy was lifted. | Each view under such a policy must have the name, owner and definition that it had, or the query gets `42501`. |
| A bound role with `INSERT` drew the table's next key, and so its count of rows, through `DEFAULT nextval(…)` in a table of its own. | A guest of a counter must not be bound by its host. |
| Any role could search for that count by `START WITH`, under the counter's listed name. | Unless it may draw, it is judged by the counter's start. |
| A bound that a join derives for a scan was computed below the policy's filter, where a product overflowed on a hidden row. | Found before that change was merged. **A barrier over one table is gone after the optimiser, so whatever later adds a filter to a scan may only compare columns with values.** |

These held:

- 38 conditions whose subqueries hide, alias or merge the table's names, and 18 renamings, each also through a dump into Silt and PostgreSQL. `(notes).n` is refused.
- 18 aggregates and joins that fail on a hidden row, under six policies, on 150,000 rows in files, with and without rollups. Most of them also with summaries of a node's whole share, between updates. 43 conditions on extreme values of 15 columns.
- Look-ups, writes that read a bound table, and prepared statements across `SET` and `SET ROLE`. Every system table, before and after 30,000 hidden rows were added.
- The past through four kinds of view and across changed entitlements. `REPEATABLE READ` across a new policy, option or owner. Changes of key, `VACUUM FULL`, `RESTORE TABLE`, and new copies of a mirror and of its entitlements.
- 180 updates and changes of key that committed while their role gained and lost `BYPASSRLS`. None missed a row.

These were left. A cursor keeps the role of its `DECLARE`, where PostgreSQL's `current_user` follows a later `SET ROLE`. In the past, `row_security_active` speaks only of the policies of then. A clone of a table that has since been
dropped has only the policies of its snapshot. A source stops if its database exchanges the names of two columns, one of which a policy uses.
