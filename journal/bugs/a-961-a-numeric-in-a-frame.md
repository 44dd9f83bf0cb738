# A-961: A number that is compared with a `NUMERIC`, and is a frame's offset, loses its type

**Found by** an independent test of the fixes of A-900 to A-902, by a model. Those caused it.

**How it showed.** An untyped `19.99` that was first compared with a `NUMERIC`, then with a `REAL`, and was also a frame's offset, gave one row too many.

**Cause, by reading.** A parameter in a frame is left untyped, although only a float is refused there.

**Fix.** [One function](../one-type-for-a-parameter.md) types each parameter, for the whole statement. Before it, those fixes had been kept: of 492 queries, 68 differed from PostgreSQL before them and 47 after, of which 16 are A-960 or A-961.

**Tests.** Its case in `tests/bugs/protocol/respelled_keys.py`.
