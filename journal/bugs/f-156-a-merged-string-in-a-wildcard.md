# F-156: In a union, `*` gave a merged string the right side's type

**How it showed.** An independent review saw `VARCHAR` for `CHAR` in `SELECT * FROM a RIGHT JOIN b USING (k) JOIN c … UNION …`, where `c` has a `k` too. With the two types swapped, the values were padded.

**Cause.** Such a wildcard is spelled out before the pass for `USING`, which is the one that gives a merged string the left side's type.

**Fix.** The wildcard asks for that type itself, unless its query has a `GROUP BY`. That remainder is part of [S-90](s-90-trailing-spaces-in-rare-places.md).

**Test.** The case of F-156.

**Cost.** None.

**Attack.** An independent tester merged every pair of five types of string and of six types of number, in unions and outside them. The fix held. [F-168](f-168-a-merged-char-and-bpchar.md) is older.
