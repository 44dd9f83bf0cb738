# LM-2: Remembered replies take all three log nodes past `--memory`

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** 600 clients kept sending a numbered transaction that skips a number, from a source with a name of 1,000 bytes. Within two minutes each log node had 2,117 MiB, and 1,562 after a restart.

**Cause,** as read. `log/src/state_machine/replies.rs` keeps 65,536 replies whatever their size. Each has up to 1,024 outcomes, with the text of each error, and all are in the snapshot.

**Case.** `resident_memory.refused_commits_keep_log_nodes_within_their_memory`, which is expected to fail.
