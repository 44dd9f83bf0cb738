# Z-2: Cancel can end a query that was never shown

**How it showed.** An independent test of the console, by a model, cancelled the next query of a session from a frozen list.

**Cause.** The button sent only the `pid`.

**Fix.** It signals the session only if its state has not changed since it was shown. A statement that ends between that look and the signal can still be missed, as in PostgreSQL.

**Test.** `tests/watching/test_console.py`, in Chromium.

**Cost.** None that is known.
