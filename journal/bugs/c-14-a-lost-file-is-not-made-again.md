# C-14: A lost file is never made again, and the log that has its rows is deleted

**How it showed.** A review of the documents, by a model, found it. A test then deleted a fold's file before the next checkpoint. Once other writes had used a quarter of the log's budget, its rows were gone.

**Cause.** An urgent checkpoint passed over any missing file.

**Fix.** A runner makes the job's objects again from the log, byte for byte. If it cannot, no checkpoint finishes until the object is back or its table is dropped or truncated. See [Rows that only the log has](../rows-that-only-the-log-has.md).

**Test.** The cases of C-14.

**Cost.** Writes are refused once the log is full, if the file cannot be made again. Each tablet that has lost a file reads the log once more.

A file that is there but damaged was left to [H-20](h-20-a-damaged-new-file.md).
