# OS-1: A worker passes `--memory` threefold to send a joined text

**It is not fixed yet.**

**Who found it.** An independent test that followed other projects' reports, by a model, at `89f9c351`.

**How it shows.** A cursor joined 2.5 million rows to five texts of 100 kB. A worker of 1 GiB reached 3,299 MiB.

**Cause,** as read. The join's rows share one string, and are taken to be narrow. `exec/src/distributed/gather/narrow.rs` then copies it for each of 8,192 rows, outside the query's account.

**Case.** `resident_memory.a_worker_that_sends_a_joined_long_text_stays_within_memory`, which is expected to fail.
