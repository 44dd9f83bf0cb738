# F-43: Writers of small tables are refused because of a large one (not a bug)

**How it showed.** In an audit with a delta budget of 64 MB and the store away for 130 s, small tables were refused towards the end of the outage.

**Cause.** Nothing can be folded without the store, and the tenth of the budget that is kept for small tables was only 6.4 MB. In a like run, the large table was refused
at 89.9% of the budget. A small one then wrote 205 more times, and was refused only at 99.98%. That is what P48 says. The audit's own records were not examined again.
