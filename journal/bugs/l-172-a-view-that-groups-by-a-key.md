# L-172, W-150: The dump of a view that groups by a primary key did not restore

**How it showed.** Independent testers of the operator's tools and of clients each found it. In a dump, `CREATE VIEW v AS SELECT id, name, count(*) FROM t GROUP BY id` got `42803`, in Silt and in PostgreSQL.

**Cause.** `pg_dump` adds keys last, and `pg_depend` did not say that the view needs one.

**Fix.** It says so, and `pg_dump` then writes a placeholder for the view, which it replaces after the keys. `planner/needed_keys.rs` asks the pass that completes such a `GROUP BY` whether it would add a column.

**Test.** The two cases. The first restores into both.

**Cost.** Reading `pg_depend` parses each view that has a `GROUP BY`. Only the text is looked at, so a key may be listed that the view could do without, and one that only a whole row needs is missed.

**The attack.** An independent tester restored 52 views between Silt and PostgreSQL, and others with `pg_restore --clean`. It found [L-193](l-193-a-key-that-a-view-did-not-need.md) and the first part of [L-196](l-196-views-that-are-not-restored-or-replaced.md).
