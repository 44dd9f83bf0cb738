# C-12: `COPY` merges partitions, and guesses a delimiter

**How it showed.** A review of the documents, by a model, found it admitted, and a test loaded four rows as two.

**Cause.** Both checks depended on `DETECT`.

**Fix.** Two delimiters that fit are always an error, and a header now helps to choose. A partition with no column is an error wherever the table has a key. `COPY … FROM STDIN` reads no file, and is unchanged.

**Test.** Its cases in `tests/bugs/sources/suspected_cases.py`.

**Cost.** Such a `COPY` needs `DELIMITER`, or a list of columns.
