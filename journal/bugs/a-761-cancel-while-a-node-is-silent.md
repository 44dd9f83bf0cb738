# A-761: While a node is silent, Cancel hits a later query, or calls a running one ended

**How it showed.** An independent test of the console, by a model, paused a query node. Cancel then ended a query that began a second after the click. It called a statement of the paused node ended, and the running list left that node out without a word.

**Cause.** The page filtered `silt.sessions` and then signalled by `pid`. Each step waits three seconds for a silent node, so the look was old when the signal went. No rows were taken for "ended", and the page dropped the server's warnings.

**Fix.** The page sends the time that it showed, as `since => …`. After the wait, the server asks the session's own node again, and signals only if that time still holds. A silent node gives `40001`, and a node that is down is named. The list shows the warnings, and names the nodes that are down.

One message's time remains between the look and the signal. A comparison on the session's own node would close that too, but changes a message between nodes, and was not tried.

Two leads were of the same kind:

- The lists were cut at 5,000 rows, 200 sessions or 2 MiB in silence. They now say so. The test is of the function that fetches them, with a small limit.
- `silt.metrics` leaves a silent node out, so a chart's sum fell with no word. A chart now names each node that its latest point lacks. Earlier points are not marked, and `silt.metrics` itself still gives no warning.

**Test.** `SilentNode` and `test_a_list_says_that_it_is_cut` in `tests/watching/test_console.py`, in Chromium.

**Cost.** One more call for a click, and one more small query for each drawing of the running list.
