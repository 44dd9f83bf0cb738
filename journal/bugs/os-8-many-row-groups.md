# OS-8: Parquet with over 32,768 row groups is called malformed

**It is not fixed yet.**

**Who found it.** An independent test that followed other projects' reports, by a model, at `89f9c351`.

**How it shows.** pyarrow writes and reads such a file. `COPY` gets `22P04`, and `silt load` fails too.

**Cause,** as read. The `parquet` crate numbers row groups with 16 bits (arrow-rs issue 10149).

**Case.** `row_groups.a_parquet_file_of_many_row_groups_is_loaded`, which is expected to fail.
