# Settings that are declared once

**The problem.** There were about 114 settings, reachable only through a hidden flag that edited a JSON tree. A bound was spelled
`max_`, `most_`, `longest_` or `slowest_`. A duration was a `u64` of milliseconds in most crates and a `Duration` in one. Nothing
listed the settings, and nothing showed what a node was using.

**Declaring them.** These options were weighed by reading, and only the last was built. Nothing was measured.

| option | why not, or why |
|---|---|
| Keep serde, with an adapter on each size and duration | Serde cannot see doc comments, so the reference would have to parse the source. |
| A derive macro, or a schema library | It needs another crate or dependency, and defaults still stand apart from their fields. |
| One `macro_rules!`, like DataFusion's for its options | The name, type, default and description are in one place, and fields stay plain Rust values. The cost is that rustfmt does not format the block. |

**Old names** are translated when they are used, and `cluster.json` is not rewritten, so the build that wrote the file can still
read it. Fourteen settings that no test, tool or document set became constants, and those names are refused.

**Seeing them.** `silt.node_settings` asks each node's HTTP port. An RPC would have raised the protocol version, and the HTTP
port also answers while a node is still starting.
