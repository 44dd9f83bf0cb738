# One memory budget for a node

[Memory](../docs/architecture/memory.md) describes the design.
