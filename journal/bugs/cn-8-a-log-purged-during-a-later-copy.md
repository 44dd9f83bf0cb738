# CN-8: A binary log that is purged during a later copy fails the source

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** `ALTER TABLE` began a copy, and MariaDB's log was purged meanwhile. The source became `failed`, with error 1236, where it should copy again.

**Cause,** as read. A slot of the present run's name is taken for one that did not outlast its first copy, however long ago that was.

**Case.** `source_limits.a_log_that_is_purged_during_a_new_copy_leads_to_another`, which is expected to fail.
