# OS-6: Over 2 GiB of distinct `BYTEA`s panic

**It is not fixed yet.**

**Who found it.** An independent test that followed other projects' reports, by a model, at `89f9c351`.

**How it shows.** On a large node, `GROUP BY` of 300,000 values of 8 kB gets `XX000` from a panic. The node stays up.

**Cause,** as read. `part/src/vector/arrow_form.rs` gives bytes 32-bit offsets.

**Case.** `ordinary_reports.over_two_gibibytes_of_distinct_bytes_do_not_panic`, which is expected to fail.
