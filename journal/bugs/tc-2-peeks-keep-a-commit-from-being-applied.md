# TC-2: A few look-ups keep a large commit from being applied

**Who found it.** An independent test of the work after `89f9c351`, by a model. No release had peeks.

**How it showed.** Four clients looked up 200 random keys each while a commit of 400 MB was applied. Its table could not be scanned until they stopped.

**Cause.** A peek holds the tablet's lock, and under it read whole spilled columns for each key. Apply got about one turn for each peek. While apply was behind, every look-up was late, and so peeked.

**Fix.** A spilled row is now read alone (LM-1), and TC-1's budget bounds a peek. It no longer searches chunks that have given up their keys. To break the circle whatever a peek costs, a node's peeks rest for as long as they have held tablets.

**Cost.** Under many costly peeks, look-ups are answered at half the rate.

**Tests.** `peeks_rest_for_as_long_as_they_have_held_tablets` in `crates/delta/src/node/peeks.rs`, and the case of look-ups in `tests/bugs/delta/spilled_rows.py`.
