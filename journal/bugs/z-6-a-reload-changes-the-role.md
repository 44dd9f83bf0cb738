# Z-6: A reload can change the role

**How it showed.** An independent test of the console, by a model, logged in as `bob`, reloaded, and was the superuser.

**Cause.** The page always tried `silt` first.

**Fix.** The tab remembers the role's name, though never its password.

**Test.** `tests/watching/test_console.py`, in Chromium.

**Cost.** None.
