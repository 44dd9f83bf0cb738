# O-85: A JSON member in capitals replaced the one that names the column

**How it showed.** An independent review loaded `{"t": 1, "T": 99}` and `{"t": 2, "T": 99}` into a table whose key is `t`, as a feed of trades has them. `COPY` reported two rows, and left one, with the key 99.
A Parquet file with both names could not be loaded at all. And a file's `T` went into a listed `t` although the table had a `"T"`.

**Cause.** Each name that was not among the copied columns was folded to small letters, whatever else the row, the file or the table had.

**Fix.** A name is folded only if the table has no column of that very name, and the row or the file does not have the folded one. Otherwise it is ignored if the statement lists its columns, and refused if not.

**Test.** The case.

**Cost.** A JSON row that has two such names for one column, as `ID` and `Id`, and not the column's own, is refused with `22P04`.
