# A-643: A full list of files fails a source for good

**How it showed.** An independent test of the budget of [F-37](f-37-wide-files-fill-the-catalog.md), by a model, filled the list. A source then failed, and stayed so once there was room. And a clone that did not fit was accepted.

**Cause.** The refusal was `54000`, which a source takes for a transaction that can never fit. A load's own files were not counted when it announced them.

**Fix.** The refusal is `53000`, and those files count.

**Test.** The case of A-643, and `rows_are_refused_while_the_list_of_files_is_full` for the code.
