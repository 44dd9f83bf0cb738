# AL-6: A numbered `DROP SNAPSHOT` takes effect on a resend

**Found by** an independent attack on the fix of CO-6, by a model.

**How it showed.** With a `silt.sequence` in the same string, a resend dropped a newer snapshot of that name. With a number that skipped, it got `55000` and had dropped the snapshot. `ALTER SYSTEM` did likewise.

**Cause.** Only the empty commit that followed the command carried the number.

**Fix.** A step that takes effect outside a commit is refused with `25001` if its transaction has a number, as it is in a block. All such steps pass through one function.

**Test.** Its case in `tests/bugs/log/interrupted_proposals.py`.

**Cost.** A program that numbered such a statement must stop doing so.
