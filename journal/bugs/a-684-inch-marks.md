# A-684: Two inch marks make a load divide a file of tabs at its commas

**How it showed.** An independent test of the later fixes of transactions, by a model, got wrong rows. No release had it.

**Cause.** The first fix of [A-560](a-560-quotes-in-a-field.md) let any delimiter win that left whole pairs of quotes.

**Fix.** Only one that leaves no stray quote can win.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py`.

**Cost.** More files that two delimiters fit need `--delimiter`.
