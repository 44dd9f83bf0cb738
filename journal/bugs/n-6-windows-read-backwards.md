# N-6: `array_agg` and `string_agg` in a window come out backwards

**Who found it.** The directed review of `d69194e`.

**How it showed.** If a window's input was already sorted the other way, by a subquery or another window, its arrays and texts were reversed.

**The cause.** To save a sort, DataFusion's `EnsureRequirements` reverses the frame and reads the rows backwards. These aggregates say that they can
be reversed, and in a window they cannot.

**The fix.** That rule no longer runs ([S-2](s-2-limits-move.md)), and the one in its place never reverses a window.

**The test.** `orderings.slt`.

**The cost.** Two windows with opposite orders need a sort each. A running `string_agg` beside such a window is no longer refused.
