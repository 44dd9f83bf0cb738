# A-306: A new label in a range is renamed unnoticed

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** A label was added, used in a range and renamed during a pause. The mirror kept the old name.

**Cause.** The labels that rows use were noted only for enums and their arrays.

**Fix.** They are noted for ranges, multiranges and arrays of those too.

**Test.** `a_new_label_in_a_range_that_is_renamed_is_noticed`, and `ranges_of_odd_labels_need_no_copy`.

**Cost.** Each such value is parsed.
