# O-143: A cancelled export leaves its parts if the store refuses puts (open)

**How it showed.** An independent tester of [O-140](o-140-an-export-cancelled-at-its-end.md) cancelled an export as it released its claim, and then had the store refuse puts, but not deletes.
The statement got `57014`, and all its parts stayed. They are a complete export, so a load takes all the rows, and another export is refused. `ca3d9625` deletes them.

**Cause.** That fix deletes nothing unless it can claim the folder again.

**Why it is open.** To delete the parts with no claim would bring O-140 back, which is worse. No other fix has been tried.

**Test.** A case in `tests/bugs/folders.py`, which is expected to fail.
