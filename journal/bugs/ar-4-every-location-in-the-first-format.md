# AR-4: `--create --append` reads every location in the first one's format

**How it showed.** An independent test of the fix of [TO-1](to-1-an-append-rounds-later-locations.md), by a model, gave it a CSV and a JSON object. It failed with an error about quotes.

**Cause.** That fix guessed from all the files, with one format.

**Fix.** Each file is read in its own location's format.

**Cost.** Parquet and text together are refused with `--create`, since their types are guessed in different ways.

**Test.** `appended_locations.a_table_is_made_for_locations_that_differ_in_format`.
