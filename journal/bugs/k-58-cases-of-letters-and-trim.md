# K-58, K-59: Patterns had other cases and classes of letters, and `TRIM` forgot its side

**How it showed.** `'İstanbul' ILIKE 'ist%'` was false, and `'ſ' ~* 's'` true. A digit of another script was not in `\w`, nor a no-break space in `[[:punct:]]`.
`TRIM(LEADING 'xax', 'x')` trimmed both ends, and `TRIM(BOTH FROM x)`, which PostgreSQL writes in dumps of views, was a syntax error.

**Cause.** Arrow and the regular expressions' library fold cases, where PostgreSQL lowers and raises each letter. The parser drops the side of a `TRIM` that has a comma.

**Fix.** `ILIKE` is `LIKE` of both operands in lower case. A regular expression spells out the two cases of each letter, and its classes are those of `C.UTF-8`. Those forms of `TRIM` become calls
before they are parsed.

**Test.** `array_order_and_letters.slt`.

**Cost.** `ILIKE` copies each text.

**What is left** is K-59, which was found in the same comparison, and not attempted for lack of time. A `"char"` that is cast to a number is read as a digit. `IN` with a constant `TEXT` among its items does not
take it for a `CHAR(n)`. An array of null arrays is not the empty array. `to_char` prints what follows a point that has no places, which PostgreSQL drops. A combining mark is part of a word for `\m` and `\M`.
