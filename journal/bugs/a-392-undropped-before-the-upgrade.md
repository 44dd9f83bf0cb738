# A-392: A table that `1cfe6aed` undropped can be undropped again by its former owner

**Found by** an independent test of the upgrade, undo and backups, by a model.

**How it showed.** After the upgrade, the table was given to another role and renamed. Its former owner undropped it again, and read its old rows.

**Cause.** That release kept no record of an `UNDROP`.

**Fix.** If that release saved the dropped table, and a later table of its family belongs to another role, `UNDROP` is refused.

**Test.** The case of A-392.

**Cost.** Until such a dropped table expires, another role's clone of it has the same effect. A superuser can still undrop it.
