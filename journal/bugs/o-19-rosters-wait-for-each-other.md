# O-19: Replica groups wait for each other, or hand over to nodes that are down

**How it showed.** The property test of the roster planner failed for about one history in 4,000, which is one run of `make test` in twenty. It did so in two ways.
If nodes were stopped and started again during a change, two groups could each be due to take a node of the other. Both then waited until `load_timeout`.
And the last group with a live node could be handed to nodes that were all down, so that cold joiners served at once.

**Cause.** A group was promoted only once the nodes that left it served elsewhere, and groups were judged one at a time. A silent node counts as loaded, so that it holds nobody up.

**Fix.** Groups that wait only for each other are promoted together. The last warm group is kept until another is warm, or no node is to stay.

**Tests.** `groups_that_exchange_nodes_do_not_wait_for_each_other` and `the_last_warm_node_does_not_hand_over_to_nodes_that_are_down`. The property test has since passed 72,000 histories.

**Cost.** The last live query node may drain for longer, while the others are down but not yet given up.
