# O-143: A cancelled export leaves its parts if the store refuses puts

**How it showed.** An independent tester of [O-140](o-140-an-export-cancelled-at-its-end.md) cancelled an export as it released its claim, and then had the store refuse puts, but not deletes.
The statement got `57014`, and all its parts stayed. They are a complete export, so a load takes all the rows, and another export is refused. `ca3d9625` deletes them.

**Cause.** That fix deletes nothing unless it can claim the folder again.

**Fix.** The parts are deleted even then. That no longer brings O-140 back: each part's name now has its number and says whether it is the last, and a load refuses an export that lacks any.

**Test.** A case in `tests/bugs/files/folders.py`.

**Cost.** None.
