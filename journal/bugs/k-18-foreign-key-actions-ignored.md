# K-18: The actions of a foreign key are accepted and never carried out

**How it showed.** After `REFERENCES parents ON DELETE CASCADE`, deleting a parent left its children.

**Cause.** A foreign key is kept only as a name, whatever it says.

**Fix.** `CASCADE`, `SET NULL` and `SET DEFAULT` are refused with `0A000`. A key with no action, `NO ACTION` or `RESTRICT` changes no row, and is still accepted with
the notice that it is not enforced. That is K-19, which `docs/sql.md` lists as a difference.

**Test.** `write_meanings.slt`, and the case of K-18.

**Cost.** A schema or a dump with such an action must be edited. Tables that already have one stay as they are.
