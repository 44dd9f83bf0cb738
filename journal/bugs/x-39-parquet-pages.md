# X-39: A huge Parquet page, or a footer that lies, takes a query node past its memory

**How it showed.** An object of 200 kB, with one page of 1.2 GB, killed a node of 1 GiB that loaded it.

**Cause.** The library decompresses a page whole, and goes by its header. Batches were sized by the footer, which need not agree, and the decoder's memory was a constant.

**Fix.** [The headers](../../crates/files/src/parquet/pages.rs) are read first, and sizes, counts and encodings come from them. If a page of each column would not fit in [twice](o-63-large-pages-of-duckdb.md) `load.memory_bytes`,
the load gets `53200`. Otherwise the task reserves what they need. Gzip, Brotli and LZ4 frames, which the library reads to their ends, are checked against their stated sizes.
Whatever a page's contents ask for beyond that is charged to a memory account, so it goes to the overflow and fails the load, as it would a query.

**Tests.** `a_page_that_is_too_large_for_the_memory_is_refused`, `a_page_that_understates_its_size_is_refused_before_the_library_decompresses_it`, and the cases.

**Cost.** Such objects are refused. Pages in those three codecs are decompressed twice. A task fetches its first section twice if the pages need more than 16 MiB.
