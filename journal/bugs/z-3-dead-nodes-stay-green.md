# Z-3: Dead nodes stay green

**How it showed.** An independent test of the console, by a model, saw seven green nodes after two log nodes were killed.

**Cause.** A panel kept its last picture after an error, and its requests had no timeout.

**Fix.** Such a picture turns grey, and is called out of date. A request is given 15 seconds.

**Test.** `tests/watching/test_console.py`, in Chromium.

**Cost.** A panel whose query takes longer shows an error.
