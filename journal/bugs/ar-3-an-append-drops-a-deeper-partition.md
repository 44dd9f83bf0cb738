# AR-3: `silt load --append` drops a partition that lies below its locations

**How it showed.** An independent test of the fix of [TO-1](to-1-an-append-rounds-later-locations.md), by a model, appended `jan/region=eu/` and `feb/region=us/` by their outer folders, to a table that lacks `region`. It succeeded, where one folder of both is refused.

**Cause.** The command compares only the locations' own names, and the cluster sees one location at a time.

**Fix.** None yet. The command cannot list the files, since only `--create` may ask for the bucket's keys on its machine. The cluster would have to list all the locations for it.

**Cost.** None.

**Test.** `appended_locations.an_append_drops_no_partition_below_its_locations_in_silence` is expected to fail.
