# W-23: A _deleted row takes its key or its version from a constant default

**Who found it.** The directed review of `d69194e`.

**How it showed.** `COPY t (id, _deleted)` was acknowledged and deleted nothing, if the version column had `DEFAULT 0`. With a default for the key, it deleted a row that it had not named.

**Cause.** A delete cleared only the defaults that are drawn or generated. JSON filled in the constant ones itself.

**Fix.** A delete that leaves out a column of its key, or its version, fails with `23502`, as it does without a default.

**Test.** `versions::a_delete_takes_neither_its_key_nor_its_version_from_a_default`.

**Cost.** That refusal.
