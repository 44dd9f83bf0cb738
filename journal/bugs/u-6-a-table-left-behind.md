# U-6: A failed `--create` leaves its table, and the next `--key` does nothing

**How it showed.** An independent test of loads, by a model, got a table with no key from its second try.

**Cause.** A bulk load needs a committed table, and nothing dropped it again.

**Fix.** The command drops the table that it made, if that is still empty. A killed command cannot, so a `--key` that an existing table lacks is now an error.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`.

**Cost.** One more query for `--create`.
