# A-270: After tablets have moved, a restart loses the tables that were then dropped

**How it showed.** An independent test of scaling, by a model, found it. Between two checkpoints it scaled down, dropped and truncated tables, and restarted the delta nodes in turn. None came back.

**Cause.** A restart rebuilds what the checkpoint placed on the node, and then only the live tablets that it lacks.

**Fix.** That of [H-1](h-1-scaling-loses-a-dropped-table.md): a node that lacks a departed tablet replays it.

**Test.** The cases of A-270.

**Cost.** That of H-1.
