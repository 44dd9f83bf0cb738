# H-20: A new file that is damaged, and not absent, is not made again

**How it showed.** The model that fixed [C-14](c-14-a-lost-file-is-not-made-again.md) found it. A fold's file was cut short before the next checkpoint, which finished all the same. The table then gave `XX001`. `1cfe6aed` does the same.

**Cause.** A checkpoint reads only the first byte of each new object.

**Open.** No fix has been tried. That read also gives the object's size, so a cut could be noticed with no more requests. A flipped bit would take a read of every new file.
A runner can make the bytes again, but would have to delete the damaged object first.

**Test.** The case of H-20.
