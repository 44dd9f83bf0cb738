# OS-4: A large table cannot be joined to a series of three

**It is not fixed yet.**

**Who found it.** An independent test that followed other projects' reports, by a model, at `89f9c351`.

**How it shows.** With 2.5 million rows on two nodes of 1 GiB, `FROM facts, generate_series(1, 3) x` gets `53200` at once. The other order works, as does `VALUES`, or one node.

**Cause,** as read. The whole table is gathered and built on, as `EXPLAIN` shows. `exec/src/joins/sides.rs` chooses sides only for hash joins.

**Case.** `ordinary_reports.a_large_table_is_joined_to_a_series_of_three`, which is expected to fail.
