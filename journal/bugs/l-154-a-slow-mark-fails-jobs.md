# L-154: Jobs fail in a store that is slow to show new marks

**How it showed.** An independent review of [L-130](l-130-a-copy-still-wins.md) had the store show each new object to the leader 2.5 s before the others. Some `CHECKPOINT`s took 36 s, where all had taken 3 s.

**Cause.** The leader failed every job while any objection stood. A mark gets no second look, so in such a store one stood for much of the time, and each failure made the tablet wait longer.

**Fix.** The leader no longer refuses jobs. A runner knows [from the catalog](l-150-an-objection-is-forgotten.md) whose word it needs, and looks twice.

**Test.** The case of L-154.

**Cost.** While the stores really differ, each try of a job writes its output before it fails, and that is collected only afterwards.
