# TO-1: `silt load --create --append` rounds the values of every location but the first

**How it showed.** An independent test, by a model, loaded a price of 10 and one of 19.49 from two locations. The second was read back as 19. Locations such as `day=1/` and `day=2/` were also loaded into a table that lacks `day`.

**Cause.** The table was made for the first location's files, and the others were converted as by `INSERT`.

**Fix.** The types are guessed from the files of all the locations, and their names are held to the rule for partitions. No release had `--append`.

**Cost.** All locations are surveyed before the first is loaded.

**Test.** `appended_locations.a_table_that_an_append_makes_holds_the_values_of_every_location` and `an_append_drops_no_partition_in_silence`.
