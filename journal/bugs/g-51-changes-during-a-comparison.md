# G-51: New changes are shown before a comparison ends

**Found by** the model that fixed Y-40, by reading.

**How it showed.** The server took a write without its log, and another with it. While the comparison was held up, the mirror had only the second. `error` said that it was comparing.

**Cause.** New changes waited for [a comparison](../comparing-a-mirror.md) only for 20 seconds, or until a try failed. A try failed whenever the source was over 32 MiB behind. And a copy of one table came first, though it follows the others.

**Fix.** Nothing is followed or copied until the comparison has ended. It brings the mirror's checksum past a backlog of any length, by the old and new rows in the log. It commits how far it has got, so a fault of Silt's costs it only one table.
A copy also starts over if a replica takes over before the other tables have been followed to its snapshot. No case times that.

**Test.** `no_new_change_is_shown_before_a_comparison_that_is_held_up`, `no_backlog_is_shown_before_a_comparison` and `the_copy_of_one_table_shows_no_change_of_another_before_its_comparison`.

**Cost.** After a restart of its server, a mirror stands still for about as long as a copy would take. Queries are served meanwhile.
