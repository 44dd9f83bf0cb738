# H-42: A new `silt backup` of a cluster that still runs `1cfe6aed`

**Found by** an independent test of undo, backups and restores, by a model, as a lead.

**How it showed.** The lead was an entry that `1cfe6aed` could not read, so that the backup would not serve to undo an upgrade. That no longer repeated. The command copied every object, and then failed with a syntax error, because that release lacks one of its statements.

**Cause.** The command never compared the cluster's data version with its own.

**Fix.** It refuses a manifest of an older version before it writes anything, and says to use the cluster's own build.

**Cost.** None.

**Tests.** The case of H-42, in which a proxy stands for the old cluster.
