# AU-6: `silt check` passes a bucket that cannot be restored in place

**How it showed.** An independent test of the fixes, by a model, flipped a bit of the object `cluster`. The check passed, and a restore in place then refused the bucket.

**Cause.** The check read only manifests, and what they name.

**Fix.** It also reads `cluster`, or the origin of a cluster that was restored.

**Cost.** One read.

**Test.** `check_verdicts.a_check_names_damage_to_the_object_called_cluster`.
