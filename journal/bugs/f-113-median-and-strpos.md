# F-113, F-114: `median`, `strpos` and `concat` go on after their cancel

**How it showed.** `median` over a frame of 300,000 rows, and `strpos` of a megabyte in a text of five, kept their threads long after their timeout (F-113).
`concat` of one long value, given a thousand times, built gigabytes in the overflow file before it refused them (F-114).

**Cause.** The first two are DataFusion's, and quadratic. `concat` and `concat_ws` measured each result after they had built it.

**Fix.** A window's `median` asks at each row whether it has been cancelled. `strpos` and `position` use a linear search. `concat` and `concat_ws` measure first.
The functions that make JSON also ask for room before they copy the texts of an argument.

**Tests.** The cases of those ids. The check for JSON has a unit test, `texts_that_share_their_bytes_are_measured_before_they_are_copied`.

**Cost.** None is known.
