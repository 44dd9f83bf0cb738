# CN-1: Each source keeps the buffer of its largest row

**Who found it.** An independent test, by a model.

**How it showed.** Thirty sources each got one row of 10 MB. After the 24th, an idle node of 1 GiB refused even `SELECT 1`.

**Cause.** A connection's buffer grew to fit a message, and what was left of it kept the whole allocation.

**Fix.** The [socket](../../crates/source/src/socket.rs), which every kind of source uses, gives back a buffer that has held over 1 MiB once its message has been taken. In the new case, six idle sources had kept 197 MB.

**Cost.** Each such message grows a new buffer, which was not timed. Large messages that arrive at the same time still have no budget (CN-2).

**Test.** `large_messages.idle_sources_keep_no_buffers_of_large_rows`.
