# H-44: The packs of a saved pin are not read back

**Found by** a model's reading of the code, during an independent test.

**How it showed.** The store damaged a pack as it was put. After a restart of the delta nodes, a `REPEATABLE READ` transaction got `XX001`.

**Cause.** A checkpoint read back its own packs and those of departed tables, but not those that it wrote for pins.

**Fix.** It reads those too, and their manifests, and is taken again if one is damaged.

**Cost.** One more read of each such object.

**Tests.** The case of H-44.
