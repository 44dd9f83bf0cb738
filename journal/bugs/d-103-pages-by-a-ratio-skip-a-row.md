# D-103: Pages in the order of a ratio can skip a row

**Closed** by [a scale for each value](../plain-numeric.md). A ratio is shown with the digits by which it is sorted. All its cases hold. The rest of this page is from before that.

**How it showed.** In an independent review of [D-85](d-85-rounded-numbers-decide.md). PostgreSQL gives `15000 / 11000` four more places than `15 / 11`, and sorts it later. Silt now sorts them so too, but shows both as
`1.3636363636363636`. A client that asks for the rows after the ratio and the id that it read last can therefore miss the other row, or get it twice.

**Cause.** The sort sees all the digits, and the client only 16 places.

**Why it is open.** The two rows give the client one number, so no rule of comparison can tell which of them it has read. Sorting by 16 places would mend it, and bring back the wrong order of all tiny or
nearly equal quotients, which is the wider bug. The fix is to show every digit, which needs a scale for each value, as D-23 and K-20 do.

**An attempt that failed.** A query with a `LIMIT` that sorted by a ratio ahead of another key showed it with PostgreSQL's digits, padded with zeros so that it was not taken for a rounded copy when it came back.
That mended the pages of clients that keep those zeros. But it changed the numbers of every such ranking, and was undone as [D-126](d-126-ratio-of-a-page-misses-its-copy.md). Showing every quotient in full would break the same statements.

**Test.** `digits.pages_in_the_order_of_a_ratio_skip_no_row`, which is expected to fail.
