# F-37: Thousands of files of very wide tables take a delta node past its memory (open)

**How it showed.** Tables of 1,500 columns and 1,024 tablets had four rows in each tablet. In a `CHECKPOINT`, delta nodes of 1 GiB reached 1,045 to 1,165 MiB after some 800 files, and the
log's leader 860 MiB. Near the limit they folded three tablets a second.

**Cause.** Probably the catalog, which no budget covers. It has about 100 bytes for each column of each file, and a delta node holds it twice: its client's, and its dispatcher's. That is by
reading and arithmetic, and no profile was taken.

**Tried.** Counting the true memory of small vectors ([O-33](o-33-wide-chunks-after-alter.md)) was not enough. Bounds cannot be left out for some columns, because that list also says which
columns a file has. A limit on one table's tablets times columns would only take more tables to pass.

**Partly fixed.** The list is now kept encoded, in groups of 32 columns, and a group is decoded only when it is used. No format has changed. Two such tables then folded to the end, in 2,171 jobs, and
the delta nodes stayed under 880 MiB. Without that they reached 1,155 MiB after 854 jobs. By arithmetic a file of 1,500 columns now takes 20 to 30 kB instead of 170, or more if its bounds are long texts.

**What is left.** The catalog still has no budget, so enough files pass the limit again. With 1,500 texts of 64 bytes in each, delta nodes of 1 GiB passed it after about 800 files,
and had 1,690 MiB after 1,840. The log's leader then had 2,065 MiB. Keeping fewer bounds for each file would put that off tenfold, but only a catalog that can leave memory, or a limit on files, would end it.

**Cost.** Storing or sending a file's entry decodes its list first. That has not been timed. A group that has been used is held in both forms.

**Test.** `delta.files_with_the_bounds_of_many_texts_fold_within_the_memory` shows what is left. `delta.wide_tables_of_many_tablets_fold_within_the_memory` and `file_columns::tests` are for the part that is fixed.
