# E-12: The history shows a password that has spaces round its `=`

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** `CONNECTION 'host=… password = x'` was recorded whole.

**Cause.** The text was cut at the next quote after the word, which inside a string is the closing one.

**Fix.** It is cut at such an option, at any mark of a secret inside a string, and at a string after `CONNECTION`. `silt.queries` and syntax errors get the first rule too.

**Tests.** The cases of E-12 in `tests/bugs`.

**Cost.** A statement with such a word in a literal is recorded only up to it.
