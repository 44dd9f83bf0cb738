# Z-4: The editor's chart prints other numbers than its grid

**How it showed.** An independent test of the console, by a model, saw 0.0004 as 0, and a positive bar for a negative value.

**Cause.** Values went through a float and were rounded, bars had their absolute length, and a line was drawn through repeated places.

**Fix.** Bars print the server's text, and start from zero. A result with repeated places gets no line.

**Test.** `tests/watching/test_console.py`, in Chromium.

**Cost.** No separators of thousands.
