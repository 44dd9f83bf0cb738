# O-9: After an interrupted `silt scale`, the next reports nodes that are gone

**Who found it.** The directed review of `d69194e`.

**How it showed.** `silt scale 2` was interrupted while it drained. `silt scale 16` then printed "16 query nodes" at once, and soon only two ran.

**Cause.** It started only the nodes above the saved number, and that was saved after the drain. An interrupted growth had the same effect, since it saved the number first.

**Fix.** Before it touches a node, the command notes in the file `scaling-ROLE` how many it leaves alone, and it removes the file when it is done. The next one sees out the nodes above that
number which are still leaving, starts those that it wants, and waits for them. Saving the new number first would have hidden the leavers from `silt down`.

**Test.** `commands::scale_makes_good_what_an_interrupted_scale_has_left` fails without the fix.

**Cost.** None.
