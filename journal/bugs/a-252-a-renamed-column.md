# A-252: A renamed column lost large values, and gave older rows its default

Found by an independent test of a real Debezium, by a model. Paid orders became `new`.

**Cause.** A rename was taken for an addition.

**Fix.** A column that appears where another vanishes gets no default. It gets the other's values if PostgreSQL can only have renamed it, and otherwise `error` says what is missing. A stand-in for a value that Silt lacks stops the source.

**Test.** The cases of A-252 in `tests/bugs`.

**Cost.** Dropping the last column and adding one of its type now needs a snapshot.
