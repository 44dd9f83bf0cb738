# I-5: A Connect worker's clock decided what a `TRUNCATE` removed

Found by a review of sources, by a model, and shown by an independent test. With a clock two minutes behind, new rows were dropped, or truncated ones stayed.

**Cause.** Records were compared by `ts_us`.

**Fix.** A `TRUNCATE` has its place in the merge, and needs a copy only if it arrives late. Defaults go by positions too.

**Test.** The cases of I-5 in `tests/bugs`.

**Cost.** Such a copy reads the whole topic, since no clock can be trusted to find its start.
