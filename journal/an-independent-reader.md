# What stopped an independent reader

## The problem

Rosters, hedging, warming, the memory limit, look-ups and security were built and documented separately. So a reader who knew
databases, but not Silt, read the README, the tour and its pages before any code, and noted each place that stopped them. Each was
then rewritten, mostly against the opening comment of the module that it describes.

## What stopped the reader

| kind | examples | what was done |
|---|---|---|
| A missing part of the story | The tour never said how a query node gets work, what a look-up is, or where privileges are checked. | It now has "The life of a query node" and "Who may do what". The index links to each of these subjects. |
| A word used before it was defined, or never defined | *Holder, fleet, peer, working set, share, slice, probe,* and a worker's *page*. *Roster* came a section before its definition. | Each is defined where it is first needed, or in the glossary, which is now grouped by subject. |
| One word for two things | *Owner* was a stripe's node and a hedge's winner. *Block* was rows and an allocation. *Worker* was a node and a thread. *Fragment* was part of a plan and part of a read. | The second use of each was replaced in the tour. |
| One thing defined twice | *Standby* had two definitions on one page. A third page said that a standby gets no queries, though it is an ordinary node with work of its own. | There is one definition. |
| A contradiction | Crates used those "above" them in the tour, but imports pointed "down" in the guide for contributors. The README said that query nodes come and go "without copying anything", and that the SQL is DataFusion's. | These now agree with each other and with the code. |
| A diagram that did not match its text | Step 3 was a fold in the tour's diagram, and a checkpoint in its list. The diagram of rosters did not say what its numbers were. | The steps match, and the example is introduced. |
| A riddle | "It is taken back when it shows half as much again." "Part by part, by cost." "A change is make before break." | They are whole sentences, with their numbers. |
| A missing reason | Why a look-up cannot use zone maps, why a hedge's rows cannot be mixed with the primary's, and why a failed query needs the overflow. | The reason now comes with the rule. |

## What is left

The glossary claimed that every word has one meaning, and that was not true. *Role, follower, page, piece, shape, share* and *window*
each have more than one use in the code as well, so changing only the documents would have made the two disagree. The glossary now
lists those uses. The code also still calls a hedge's winner its *owner*.

Nothing was run for this reading, and the figures and defaults on the pages were not all checked again.
