# Y-7: A comment's first word is taken for the statement's

**Found by** an independent test of connectors, by a model.

**How it showed.** `ALTER TABLE` followed a comment that began with "Optimize", and values landed in the wrong column.

**Cause.** Only comments that began with a space were skipped.

**Fix.** A statement is read by its words outside comments and quotes. One that begins in a conditional comment is never passed over.

**Test.** `ddl_behind_a_comment_of_several_lines_is_seen`, `a_statement_is_known_by_its_own_words`.

**Cost.** None.
