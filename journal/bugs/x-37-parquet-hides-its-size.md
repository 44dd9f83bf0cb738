# X-37, X-38: A Parquet object gets round the checks of D-10

**How it showed.** An independent review declared a footer's version as a string, with a deep schema inside it, and the node's stack overflowed (X-37). An object
of 4 kB, whose strings shared a long prefix, took a node of 1 GiB to 2.1 GiB (X-38).

**Cause.** The check skipped fields by their declared types, but the library reads those that it knows by the types that they should have. Batches were
sized only by averages and dictionaries.

**Fix.** Every field that the library knows must have its proper type, so both see the same footer. A column of strings that shares prefixes, or that is large and
very well compressed, is read once beforehand to find its longest value. That is done on the background cores.

**Tests.** The cases of both ids.

**Cost.** Such columns are decoded twice, and the first page of any other column of strings is decompressed twice. The table of types must be read again when the library is upgraded.

**What is left.** The library decompresses a whole page at once, however large it is, and a footer can understate a column's size or leave out an encoding ([X-39](x-39-parquet-pages.md), since fixed).
