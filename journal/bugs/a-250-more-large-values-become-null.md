# A-250: An update turned a large array of enums or addresses, or a `varbit`, into null

Found by an independent test of a real Debezium, by a model. Debezium has no stand-in for these.

**Cause.** They are held as `TEXT[]` or `BYTEA`, which were taken to have one.

**Fix.** A null is doubted for strings of bits, plain `NUMERIC`s, and any array of over 1 kB, and stops the source.

**Test.** The cases of A-250 in `tests/bugs`.

**Cost.** So does a true null in place of such a value, without `REPLICA IDENTITY FULL`. Updates with such nulls read the stored row.
