# A-231: A rollup reads an array of dates in another order than its reader

**How it showed.** An independent test of rollups, by a model, cast `{01/02/2020}` to `date[]` under `DMY`, and got January.

**Cause.** Only a string was taken for something that `DateStyle` may parse.

**Fix.** So is any nested value.

**Test.** Its cases in `tests/bugs/rollups/rollup_forms.py`.

**Cost.** Under another order of dates, a function of an array is not answered from a rollup's key.
