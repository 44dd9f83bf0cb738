# D-10: A small Parquet object kills query nodes

**Who found it.** The directed review of `d69194e`.

**How it showed.** A schema of 3,000 nested groups overflowed the stack. One binary value in a dictionary, given to 8,192 rows, filled a node. So did
a bulk load into a table with 600 columns that were all null.

**Cause.** The library builds a schema by recursion. The other two were sized by their encoded bytes.

**Fix.** The footer's depth is read before the library sees it. A batch is sized by the longest word of each column's dictionary. A bulk load
divides its rows, and reserves for them, by what they take as columns.

**Tests.** The three cases of D-10.

**Cost.** A schema of more than 100 levels is refused. Each dictionary of strings is decompressed twice. A load of mostly null rows writes more, smaller files.
