# H-20: A new file that is damaged, and not absent, is not made again

**How it showed.** The model that fixed [C-14](c-14-a-lost-file-is-not-made-again.md) found it. A fold's file was cut short before the next checkpoint, which finished all the same. The table then gave `XX001`. `1cfe6aed` does the same.

**Cause.** A checkpoint read only the first byte of each new object. That was so for its own packs too, and for those of dropped tables.

**Fix.** Before a checkpoint finishes, the delta nodes read every new file, index, bitmap and pack against its checksums. A job's damaged object is made again, and replaces the damage in one put. For a damaged pack, the checkpoint is taken again.

| option | |
|---|---|
| Compare sizes | Free, but it misses a flipped bit. |
| A runner reads its output before the swap | It misses damage in the half minute that follows, and reads files that no checkpoint ever needs. |
| The leader reads them | A log node has neither the memory nor the link. |
| **The delta nodes share the reading** | Chosen, and the only one built. |

At first every read went through the link's window, which let only two small packs through at a time. With 240 packs and a store that took a second, the simulation needed five checkpoints for two. Small objects now bypass the window.

**Tests.** The cases of H-20.

**Cost.** Each new object that lasts until a checkpoint is read once more, and the checkpoint waits for that. A delta node holds 16 MiB or one file for it, outside the memory of its jobs.
After a fold of 300,000 rows into 12 MB, `CREATE SNAPSHOT` took 1.6 s, against 1.5 s before: one run of each, on a busy machine and not the same optimisation. It has not been measured under heavy writes.
A damaged file that cannot be made again now holds checkpoints back, as a missing one does. The files of loads and clones are not read, since the log could not mend them.
