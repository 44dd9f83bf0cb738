# LM-4: Look-ups by key in spilled rows take delta nodes past `--memory`

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** After an insert of 900 MB, 32 clients looked rows up by key. Delta nodes of 1 GiB took up to 1,345 MiB.

**Cause.** Each row loaded its whole spilled column. Such a request counted as small, so it took no turn to build its reply, and sixteen ran at once.

**Fix.** A slice of up to an eighth of a run is picked out of its pages, as in [the design](../rows-of-spilled-chunks.md) for LM-1. A small request for over 256 spilled values is declined, and comes again as a large one, which waits for a turn.

**Cost.** One more round trip for such a tail.

**Test.** The case of look-ups in `tests/bugs/delta/spilled_rows.py`.
