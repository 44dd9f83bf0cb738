# A-257: A `TIME` without a schema was read in the wrong unit

Found by an independent test of a real Debezium, by a model. `09:30` became `00:00:34.2`, and a delete by such a key was missed.

**Cause.** Microseconds were assumed.

**Fix.** A value that could be either stops the source. A key with no schema is read as its value is.

**Test.** The cases of A-257 in `tests/bugs`.

**Cost.** None.
