# LM-11: Statements within the listed limits are refused

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** A `COMMENT` of 100 kB, or a `GRANT` on 2,000 tables with long names, gets `54000`. A `UNION ALL` of 500 queries of one column gets `54001`, though 990 of two columns work.

**Cause,** as read. `statements/src/ddl/tokens.rs` has a limit of 64 KiB that no page lists. `query/src/planner/tree/parse.rs` counts each keyword as an operator until a comma.

**Case.** `ordinary_reports.statements_within_the_listed_limits_work`, which is expected to fail.
