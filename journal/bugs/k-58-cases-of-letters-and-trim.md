# K-58, K-59: Patterns had other cases and classes of letters, and `TRIM` forgot its side

**How it showed.** `'İstanbul' ILIKE 'ist%'` was false, and `'ſ' ~* 's'` true. A digit of another script was not in `\w`, nor a no-break space in `[[:punct:]]`.
`TRIM(LEADING 'xax', 'x')` trimmed both ends, and `TRIM(BOTH FROM x)`, which PostgreSQL writes in dumps of views, was a syntax error.

**Cause.** Arrow and the regular expressions' library fold cases, where PostgreSQL lowers and raises each letter. The parser drops the side of a `TRIM` that has a comma.

**Fix.** `ILIKE` is `LIKE` of both operands in lower case. A regular expression spells out the two cases of each letter, and its classes are those of `C.UTF-8`. Those forms of `TRIM` become calls
before they are parsed.

**Test.** `array_order_and_letters.slt`.

**Cost.** `ILIKE` copies each text.

**K-59.** It was found in the same comparison, and three of its five forms were fixed at once, with tests in `rare_forms.slt` and `padding.slt`. A cast to `"char"`, or such a column of a catalog, that is cast to `INT` gives its
byte. Several constants in an `IN` list take the type of its subject, even if they are cast to `TEXT`. A number template ends at a point that has no places, though PostgreSQL thereby drops a sign that was to follow.

The other two were fixed later, and the case of K-59 tests them. An array of null or empty arrays is built as the empty array. The library's word boundaries take a combining mark for part of a word, so a search
for one steps through the automaton in Silt's own way, unless its text is ASCII and of at most 4 KiB. That is slower.

**What is left.** A `"char"` that comes out of a subquery, unless from a catalog, is still cast as a text is.
