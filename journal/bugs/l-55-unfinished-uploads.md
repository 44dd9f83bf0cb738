# L-55, L-56: A forgotten upload is reported as damage, and a cancelled one is left in the store

**How it showed.** An independent review put a proxy before the store, which lost, delayed and garbled the requests of multipart uploads while delta nodes were killed. No row was lost. But
a bulk load whose upload the store had forgotten gave `XX001`. And a load that was cancelled left its upload open, with parts that no listing of objects shows.

**Cause.** Every `404` counted as a missing object. An upload was aborted only after an error, and not when its task was dropped.

**Fix.** A forgotten upload is an error to retry. A task of its own aborts any upload that does not finish.

**Tests.** The cases of both ids, which fail without the fix.

**Cost.** None.

**What is left.** A node that is killed, or that never hears the id of an upload, cannot abort it. `docs/deploy.md` now asks for a lifecycle rule, which the code had always assumed.
