# A-524: A last column that is renamed and retyped is null in older rows

**Found by** an independent test of connectors, by a model.

**How it showed.** `created timestamp` became `created_at timestamptz`, and there was no `error`.

**Cause.** A new column could be an old one only if one's type widened to the other's.

**Fix.** Any two numbers count too, and any two of dates and timestamps. Those never prove a rename, so `error` asks for a snapshot. Other changes of type rewrite the rows, after which the manual asks for one anyway.

**Cost.** The same warning if such a last column is dropped, and another is added at once.

**Test.** `a_column_that_is_renamed_and_retyped_is_right_or_told_of`.
