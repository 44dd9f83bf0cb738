# OP-20: A mark that reaches two stores, and then a stray one, make an old copy pass for the store

**How it showed.** The case of [KN-5](kn-5-two-stray-marks.md) was broken in one of 13 runs on three busy cores, after its fix. A case that puts one record in both stores was then broken in both of its runs.

**Cause.** A put that loses its reply in the copy is sent again with the same bytes, and may then reach the original. If the next record strays, it names the very record that the copy has.

**Fix.** None yet. The leader would have to know that a put was sent twice, and let no record count that follows it. A new mark is linked to any record of the last, so skipping a renewal is not enough.

**Cost.** None.

**Test.** `stray_marks.a_mark_in_both_stores_and_a_stray_one_do_not_make_an_old_copy_pass` is expected to fail, and can hold by chance.
