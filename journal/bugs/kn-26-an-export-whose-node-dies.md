# KN-26: An export whose node dies leaves its objects, and blocks its folder

**It is not fixed yet.**

**Who found it.** An independent test of the operator's tools, by a model, at `89f9c351`.

**How it shows.** The parts and `_EXPORTING` stay, and the next export there gets `58P02`. `silt scale` ends an export of over 90 s in the same way.

**Cause,** as read. Only the exporting node knows of the export, so nobody else can clean up.

**Case.** `ended_exports.an_export_whose_node_is_killed_deletes_its_objects`, which is expected to fail.
