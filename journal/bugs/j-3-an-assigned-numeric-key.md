# J-3: `SET k = EXCLUDED.k` is dropped for a plain `NUMERIC` key

**How it showed.** An independent test of drivers, by a model, upserted `1.5` over `1.500`, and the old scale stayed.

**Cause.** The assignment of a key to itself was removed as idle.

**Fix.** It stays where equal keys can be spelled differently, and does not count as moving the row.

**Test.** Its cases in `tests/bugs/protocol/drivers_cases.py`.

**Cost.** None that is known.
