# G-60: MySQL restarts during Silt's upgrade, and no rows are compared

**Found by** an independent test of the upgrade, by a model, as a lead.

**How it showed.** `1cfe6aed` was stopped. MariaDB ran without its log, took an update, and was restarted. The upgraded source said `following`, and kept the old value for good.

**Cause.** A restart was told by the witness, and a source of that release has none.

**Fix.** A source with no witness is [compared](../comparing-a-mirror.md). That also mends the mirrors which that release had spoiled. One that is right is not copied.

**Test.** `a_source_of_the_release_is_compared_after_the_upgrade`, on a cluster that `1cfe6aed` left.

**Cost.** Every MySQL source reads its tables once after the upgrade, and new changes wait for that.
