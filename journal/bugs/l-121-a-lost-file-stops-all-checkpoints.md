# L-121: One file that is lost before its first checkpoint stops every table's writes

**How it showed.** An independent review of [L-78](l-78-an-endpoint-that-moves.md) deleted a fold's file. No checkpoint ended after that, and once the log was full, every write got `53000`.

**Cause.** That fix held each checkpoint back for as long as a new file was missing. It keeps the log entries and the files that the lost one replaced, but no node can make the file from those again.

**Fix.** A missing file holds checkpoints back only until the log has used a quarter of its budget. That leaves an operator time, and costs the other tables nothing. The checkpoint's own packs and manifest must still be there,
and a delta node must see the manifest. The damaged table fails with `XX001` until its file is put back, as it would if the loss had come a checkpoint later.

**Test.** The case of L-121.

**Cost.** From then on, the lost file's rows cannot be salvaged by hand from the log or from older files.
