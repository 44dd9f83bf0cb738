# G-50: A renamed label in a range over a domain is missed

**Found by** a model that tested sources, by reading.

**How it showed.** A column was a range over a domain over an enum. After a label was renamed, the mirror kept the old name, with no error.

**Cause.** The description looked for an enum under one domain, one array and one range, in that order.

**Fix.** It follows a type through any number of them. A composite type that it finds there is refused, as one elsewhere is.

**Test.** The cases of G-50 in `tests/bugs`.

**Cost.** A source with a range over a composite type stops.
