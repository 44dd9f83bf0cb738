# D-126: A ratio from a ranking no longer found its stored copy

**How it showed.** In an independent review of an attempt at [D-103](d-103-pages-by-a-ratio-skip-a-row.md), before any release. A client read `a / b` with `ORDER BY 1, 2 LIMIT 10`, and sent it back. Beside a stored copy of the ratio,
one of 10,000 or more silently matched no row, and one below 1 was refused with `22003`, as it was in a key. From 10,000 it also missed its own row if it came back inside JSON. All of those had been right.

**Cause.** That query alone showed PostgreSQL's digits, and a table or a text still has 16 places.

**Fix.** The attempt is undone. Rankings are far more common than pages that continue from a ratio, and it had mended those only for some clients.

**Test.** `digits.a_ratio_from_a_page_finds_its_stored_copy`.

**Cost.** D-103 is as it was.
