# A-378: A wider `NUMERIC` or a moved column stops a source that has views

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** The source failed, since a view depended on the column.

**Cause.** A moved column was dropped and added again, and `ALTER TABLE` refuses another scale under a view.

**Fix.** A moved column is kept, and a mirror's views take a wider `NUMERIC`.

**Test.** The cases of A-378 in `tests/bugs`.

**Cost.** Those views then compute with the new scale. A narrower type under a view still stops the source.
