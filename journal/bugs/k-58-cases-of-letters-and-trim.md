# K-58, K-59: Patterns had other cases and classes of letters, and `TRIM` forgot its side

**How it showed.** `'İstanbul' ILIKE 'ist%'` was false, and `'ſ' ~* 's'` true. A digit of another script was not in `\w`, nor a no-break space in `[[:punct:]]`.
`TRIM(LEADING 'xax', 'x')` trimmed both ends, and `TRIM(BOTH FROM x)`, which PostgreSQL writes in dumps of views, was a syntax error.

**Cause.** Arrow and the regular expressions' library fold cases, where PostgreSQL lowers and raises each letter. The parser drops the side of a `TRIM` that has a comma.

**Fix.** `ILIKE` is `LIKE` of both operands in lower case. A regular expression spells out the two cases of each letter, and its classes are those of `C.UTF-8`. Those forms of `TRIM` become calls
before they are parsed.

**Test.** `array_order_and_letters.slt`.

**Cost.** `ILIKE` copies each text.

**K-59, in part.** It was found in the same comparison, and three of its five forms are fixed, with tests in `rare_forms.slt` and `padding.slt`. A cast to `"char"`, or such a column of a catalog, that is cast to `INT` gives its
byte. Several constants in an `IN` list take the type of its subject, even if they are cast to `TEXT`. A number template ends at a point that has no places, though PostgreSQL thereby drops a sign that was to follow.

**What is left** of K-59. An array of null arrays prints as the empty array, but does not equal it, since it has another number of dimensions in Arrow. A combining mark is part of a word for `\m` and `\M`: the
library's word boundaries have a fixed class, and it has no look-around from which to make others. A `"char"` that comes out of a subquery, unless from a catalog, is still cast as a text is.
