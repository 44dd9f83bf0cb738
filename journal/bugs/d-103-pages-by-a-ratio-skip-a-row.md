# D-103: Pages in the order of a ratio can skip a row (partly fixed)

**How it showed.** In an independent review of [D-85](d-85-rounded-numbers-decide.md). PostgreSQL gives `15000 / 11000` four more places than `15 / 11`, and sorts it later. Silt sorted them so too, but showed both as
`1.3636363636363636`. A client that asks for the rows after the ratio and the id that it read last can therefore miss the other row, or get it twice.

**Cause.** The sort sees all the digits, and the client only 16 places.

**Fix.** If a query with a `LIMIT` sorts by such a number ahead of another key, the client is shown PostgreSQL's digits, in text and in binary. They are padded to at least four more places than usual, because a constant
of 16 places is taken for a rounded copy ([D-101](d-101-ratio-differs-from-its-copy.md)). Pages by a tiny ratio or by a cast text, which could go round for ever, are mended too.
The first attempt stopped there, and broke the pages of clients that drop zeros: PostgreSQL's `333333.333333333333` was taken for a rounded copy, and matched no row. So such a constant now also equals a number that has just those digits.

**Tests.** The cases of D-103.

**Cost.** That column is longer than the same ratio in another query, or in a table, and a stored ratio does not equal it. A tiny number with over 38 places is refused with `22003` when it is sent back.
A comparison with a long constant is now slow too. A worker of an earlier release lacks the function that pads.

**What is left.** A client that drops the zeros sends `1.3636363636363636`, which is both all of one ratio and the rounded copy of the other. Reading it always as the first would make `a / b = $1` miss the row of a ratio
that was read from a table, from JSON or from another query. Showing every quotient in full would not help with the first two, and would give clients numbers that a plain `NUMERIC` cannot store. That needs a stored scale for each value.
`digits.pages_skip_no_row_if_the_client_drops_zeros` shows it, and is expected to fail.
