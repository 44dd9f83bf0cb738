# L-13: `silt down` leaves nodes running if `silt scale` is under way

**Who found it.** The directed review of `d69194e`.

**How it showed.** `silt down` succeeded, and seven query nodes were left.

**The cause.** It did not take the lock that `up` and `scale` hold while they start nodes.

**The fix.** It takes the lock. While another command has it, `down` keeps stopping every node, which makes that command fail instead of waiting for them. `silt start` still takes no lock, because
it is how one brings back a node for which `up` or `scale` is waiting.

**The test.** `stores::silt_down_waits_for_a_command_that_is_starting_nodes`.

**The cost.** If the other command is itself paused, `down` stops the nodes, and then fails after five minutes.
