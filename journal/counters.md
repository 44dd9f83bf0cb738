# Counters live in the catalog, and columns point to them

An `INSERT` is an upsert, so a key that is drawn twice replaces a row. A staging table and its live table must therefore draw from one series.

## The problem

A sequence [lived in its column](keys-that-silt-makes.md#sequences), and a `LIKE` copy borrowed from the original's. When the original was dropped, as in every
swap, the commit had to guess an *heir* among the borrowers, by their names. Three rounds of fixes each left new gaps (A-540, A-840, A-920, A-940 to A-950).
On `89f9c351`, 46 of 115 random programs of five swaps, drops and undrops drew a key twice. Clones and the copies of identity columns never shared at all.

The design had thrown a fact away: which columns draw from one series. It could only be guessed back.

## The options

| option | verdict |
|---|---|
| More rules for heirs | Each guess by name is defeated by some swap. |
| PostgreSQL's rules | `DROP TABLE t_old` would get `2BP01`, which breaks every documented swap. Its null from `pg_get_serial_sequence` makes `setval` do nothing, which lost 500 of 900 loaded rows in a swap that keeps `t_old`. |
| One sequence for each column, and a commit that fails on a repeated key | Staged rows come by `INSERT … SELECT`, whose keys are not known to be generated. |
| **A counter in the catalog** | Chosen. Drops and renames have nothing to decide. |

None was timed. An insert costs what it did, but for one more premise in its commit.

## The decisions within it

**Who may move it back.** Only its only live user. "Its owner" is wrong, since after a swap that is `t_old`. The commit checks this again, so a restart
and a new `LIKE` that has drawn values cannot both commit.

**Values, not ordinals.** A sequence was a fixed progression with a count, and `setval` made a new one, whose values were private until the commit. For a shared counter that
is unsafe: others go on reserving from the old progression, and can reach the private values. So a move forward keeps the run and raises a *floor*. Nodes skip what they
hold before it, and a transaction that has raised it reserves in the log like any other. Only a restart has private values. The price is that a rollback does not undo a
`setval` after which values were drawn. PostgreSQL never undoes one.

**Open transactions.** They used to notice a restart by their table's schema version, which says nothing about the other users. Now each draw adds a premise, that the run and
the floor are unchanged. That one rule also covers a table that is created in the transaction, and a `COPY` whose values other nodes draw.

**The key.** The plan was the first table and column, as the lender had been named. But a column can lose its default and get another counter while copies keep the first, and a new table has no id
before its commit. So the id is random. Only joined sequences have ids made from a table and a column, which lets an old manifest find them again.

**How long it lasts.** The plan was "while a live or departed table points to it". A named snapshot outlives both, and a clone from it would start again from its own old state. So a
counter also stays while a kept checkpoint lies within its lifetime, for up to 65,536 such counters. Beyond that it is made again from the manifest.

**Rights.** A reader can make a `LIKE` copy, and must not be able to use up the counter through it. The old rule asked for `INSERT` on the lender, and the lender may now be gone for good.
A role stored in the counter would have had to follow `ALTER OWNER`, `REASSIGN OWNED` and `DROP ROLE`. Instead a pointer is a *guest* if its maker did not own the original, and a guest needs its
right on any live user that is not one.

**What the catalogs show.** PostgreSQL has one owner for a sequence, so one user is shown as that: the oldest, unless `OWNED BY` chose. It decides nothing but names in dumps. After a swap
it is often the staging table. An identity column must have a sequence of its own there, so a dump cannot say that two share one.

## The upgrade

Old entries must be decided as they were, and the log's nodes may start from different snapshots. So the old code stays, in `old_sequences.rs`, and a new column has another variant of default, on which
that code does nothing. No flag in the entries was needed.

One entry joins the old columns along their lenders and their ids from before an `UNDROP`, through tables that are gone too. That also mends tables which had parted. Where to propose it:

| when | verdict |
|---|---|
| While an old snapshot is decoded | Nodes would join at different entries. |
| Before a node's first draw | `pg_dump` could come first, and would see no sequences. |
| **Before any client of the log hands out its first snapshot** | Chosen. The new build also has no code that draws from an old sequence. |

A restore, a query of the past and a clone of it call the same function on their manifest. Old clones and old copies of identity columns named no lender, and are [joined by other facts](#keeping-copies-together).

## The tests

`tests/bugs/sequences/random_swaps.py` has three sessions on two nodes run random swaps, clones, drops, undrops, restores, widenings and calls of `setval`, in and out of blocks, while nodes are killed.
No key may be drawn twice, even in a transaction that is rolled back. On `89f9c351` both of its cases draw a key twice, with seeds 0 and 7. Now its twelve seeds hold.
`upgraded_swaps.py` opens an archive that `89f9c351` made, with eight histories before its last checkpoint and again in its log's tail.

## What went wrong

- A step that changed nothing was left out of its transaction. So an `UNDROP` or a clone did not move the counter on if another restarted it before the commit. This was found by reading, and now has a case.
- A change for a lint made the join overwrite the groups that it had found. Every test of new clusters passed, and only the archives showed it.
- A clone from an old checkpoint began again at that checkpoint's value if all its relatives had been dropped before the upgrade, since no live column was left to make their counter. It now asks the
  departed tables too. One that had no `LIKE` copy left no such record in the catalog: see below.

## An independent test

A model that wrote none of this read the change, and then tried it on real clusters: 23 scripted races and savepoints on two nodes, 11 shapes of dump with and without `--clean`, backups restored twice over,
a reader's copies, `COPY` from a bucket, and 11 histories that `89f9c351` left in its log's tail. The cases are in `tests/bugs/sequences/parted_counters.py`.

| what it found | what was done |
|---|---|
| A dump sets a shared `SERIAL` by its oldest user's name. If that was an `INT` and the live table had passed 2³¹, `setval` failed, and the keys began again at 1. | A `SERIAL` is set within its counter's limits. |
| An open `LIKE` copy took a table's rows, another session restarted the counter as its only user, and both committed. | A new table relies on its counters, as a draw does. |
| A restore skipped up to 2⁴⁰ values of an `INT` table, which is all of them, if it had ever had a `BIGINT` copy. | The widest *live* user decides. An `UNDROP` then skips for its own type. |
| A clone of a lone table that was dropped before the upgrade gave its keys again. | It reads the dropped table's last manifest. |
| The same, once nothing of that table is kept; old clones and identity copies; and a dump that is half restored at the upgrade (A-986). | [Closed later](#keeping-copies-together). |
| A dump parts identity columns (A-985). | [Closed later](#keeping-copies-together). |
| A restore still uses up a narrow column beside a live wide one (A-987). | Open. To skip less could repeat the wide one's keys, just when the narrow one is near its end and about to be replaced. |
| A guest can use up the counter of a dropped table (A-988). | Open. To ask departed owners would lock a swapped-in guest out of `setval` for as long as history lasts. |
| A dump of two tables that own each other's sequences fails to restore a default (A-989). | Open. It takes two shared columns in one table. |

One thing follows from the rules, and was left. An only user's `setval(…, max(id))` goes back past keys that others commit meanwhile, as in PostgreSQL.

The [fence](a-fence-for-moved-columns.md) held for 64 combinations of statement, table and isolation, for a `COPY` from a bucket, and beside lone inserts, none of which failed.

## Keeping copies together

A-985 and A-986 were three more places where the fact of sharing was thrown away.

**A dump.** PostgreSQL gives each identity column its own sequence, so something else in the dump has to carry the counter.

| option | verdict |
|---|---|
| A comment on the sequence | `--no-comments` drops it. |
| An option of the table or the column | PostgreSQL would refuse the table, and a dump is also the way out of Silt. |
| A number in `CACHE` | Two unrelated sequences of a dump from PostgreSQL could be taken for one. |
| List the copy as `DEFAULT nextval(…)` | It would lose `ALWAYS`, and after a swap the copy is the live table. |
| Refuse an `INSERT … SELECT` that brings one counter's keys onto another's rows | It breaks the documented upsert between two tables that were declared alike, and no lineage sees through `COPY`. |
| **The counter's id in `SEQUENCE NAME`** | Chosen. Every dump has that name, PostgreSQL accepts it, and the order of the tables does not matter. The price is an odd name in `pg_class` while the counter is shared. |

Anyone can read that name, so it gives no rights: a column that takes it is a guest, unless its role owns one of the counter's users.

**A column that is declared anew** remembers its former counter, and returns to it while a copy uses it.

**The upgrade.** We had written that nothing records which old tables belong together. That was wrong. A clone has had its original's `family` since data version 16, for `VACUUM FULL`, and since 17 every
`LIKE` copy has the digest of its original's name, for the heirs. The join now follows both. If the name has passed to an unrelated table, the two only share values needlessly. It leaves apart a copy whose owner may not
insert into the original, as a new clone would be, and one that has passed the other's limits, since a shared counter would stop the narrower table at the upgrade. Where neither fact was stored, the copy has the same
bytes as a table that was declared by itself, and keeps the sequence of its own that its release documented. A clone of a table of which nothing else is left skips values, as a restore does.

### A second independent test

Another model dumped shared identity columns with short, long and quoted names, and with a negative increment. It restored each by `psql`, `--clean`, `-t` for each table and in place, `--schema-only` and `--data-only`, `pg_restore -j` and `-1`, and into PostgreSQL.
Silt drew no key twice. It only read the upgrade's joining, and ran its archives.

| what it found | what was done |
|---|---|
| A table and its copy both lost their defaults, and both were then given an identity. Each got a counter of its own, and a merge replaced 100 rows of 100. The same if the copy was dropped meanwhile, and undropped. | The first column's new counter is the old one's *heir*, for tables of the same owner. To reuse the old counter would have ignored a lone table's `START WITH`. |
| A dump's data alone cannot set the sequences of tables that were declared in PostgreSQL, which lacks the listed name. | Documented. It says so, and a repeated key there gets `23505`. |
| PostgreSQL cuts the id from a name of over 63 bytes, so the columns come back from it apart. | Documented. They were apart in PostgreSQL already. |
