# A-546: Two restores of one backup give the same `SERIAL` values

**Found by** an independent test of undo, restores and rights, by a model.

**How it showed.** A restored cluster was lost before its first backup, and the next restore also gave 134217758.

**Cause.** Each restore skipped the same number of values.

**Fix.** Each also skips a random number, of up to a sixteenth of what is left or 2⁴⁰. That only makes a repeat unlikely: under 2% for a fresh `SERIAL` if each cluster gives a million values. Nothing can rule it out, since a restore may not write to the backup, and the first cluster's store is gone.

**Cost.** A restore uses up to an eighth of a sequence's remaining values, where it was a sixteenth.

**Tests.** The case of A-546.
