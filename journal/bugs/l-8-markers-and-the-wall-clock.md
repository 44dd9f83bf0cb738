# L-8, D-8, A-6: A leader's wrong clock brings deleted rows back

**Who found it.** The directed review of `d69194e`.

**How it showed.** The leader's clock was nine days ahead for a moment. The next compaction dropped every marker, and a late change brought a deleted row back.

**The cause.** Markers expired by the highest wall time that any leader had stamped on an entry.

**The fix.** Leaders also stamp each entry with how long they have led, by the monotonic clock, and the state machine adds those times up. A job has that *steady time*. It gives it to the markers that it takes from the delta, and
expires those in files by it. The steady clock starts from the wall time of the last older entry, so old markers keep their age, and old entries and jobs are decided as before.

**The tests.** `wrong_clock.story`, and `no_time_is_counted_twice`. A story's `days` used to move only the wall clocks. Now it lets time pass, at a minute to the day, and `jump` moves the clocks.

**The cost.** A few bytes in each entry. Markers live longer, by the wait for their first fold and by any time without a leader. A leader's time after its last entry is not counted either.
