# L-178: Three small faults of restores (partly open)

**How they showed.** An independent tester of the operator's tools found them.

1. `COPY FROM` refused the empty line that stands for a row of no columns, because it took that for one empty field. **This is fixed**, at no cost.
2. `pg_restore --clean` fails for a `SERIAL` column. It drops the default and then the sequence, which in Silt has gone with the default. **This is fixed:** the column remembers the name, and `DROP SEQUENCE` forgets it. That keeps the name from no other sequence.
3. `pg_dump --quote-all-identifiers` fails, because Silt lacks that setting.

**What was tried.** Nothing for the last. Accepting the setting without obeying it would change what `quote_ident` promises.

**Test.** A case for each. The last is expected to fail.

**The attack.** An independent tester restored rows of no columns beside empty strings and nulls, and found nothing.
