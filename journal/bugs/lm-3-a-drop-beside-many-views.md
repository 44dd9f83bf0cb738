# LM-3: One `DROP TABLE` beside views stops the whole cluster

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** With 100 views that each read 800 tables, a drop of 2,000 other tables got `40003`. For 45 s the log had no leader, and the next restart took 63 s.

**Cause,** as read. `log/src/ddl/dependents.rs` maps every dependency of every view for each `DROP` and `CREATE VIEW`, and only a quarter of the names are charged for.

**Case.** `costly_ddl.dropping_many_tables_beside_many_views_stops_nobody`, which is expected to fail.
