# OS-7: An exchange with no room to spill gets `XX000`

**Who found it.** An independent test, by a model.

**How it showed.** A query in stages filled `engine.spill_bytes`, and got `XX000` where a sort gets `53100`.

**Cause.** datafusion-distributed sends only the text of an error. The root of each task encodes errors in that text, but a worker puts the stage's exchange above the root.

**Fix.** Spill files raise a [`SentError`](../../crates/exec/src/runtime/sent_error.rs), as the root now does. Its text is the encoded error, and its cause is the error itself, so it keeps its code on either side of the network. That covers a failed disk and a wrong checksum too.

**Cost.** None.

**Test.** `skewed_exchanges.an_exchange_with_no_room_to_spill_says_so`.
