# D-4, F-7, D-13, A-9: A failed export damages the next, or stays

**Who found it.** The directed review of `d69194e`.

**How it showed.** A late `PUT` or `DELETE` of a failed export cost the next export at that location an object. An export that was cancelled during its last
upload left all of its objects.

**Cause.** Every export used the same names, often for the same bytes. The uploads also took the export for complete before the statement had.

**Fix.** Each part's name has a random id of its statement. An empty object claims the prefix while the export runs. That name is used again, so
nothing but liveness depends on it: an export succeeds only if a listing after its last upload shows no part but its own. The objects are kept only
once the statement has taken the outcome. The clean-up includes puts whose outcome is unknown, and is retried while the store is away.

At first the puts were still hedged, and on a busy machine the copy that had lost landed after its part had been deleted. They no longer are, and
the prefix is swept once more a minute after a failure. Nothing can stop a put that lands later still. A load therefore refuses a folder with parts of two exports. Other readers would see
the stray part. Making the first part the commit point was considered, but then the loser of a race shows its parts beside the winner's.

**Test.** All of `exports.rs`, which holds requests back in a proxy.

**Cost.** Parts have new names. A slow put of an export is no longer hedged. An export makes a put, a delete and two listings more. A node that dies leaves its claim, which must be deleted by
hand, and so may a late put of the claim. A load of one folder into which two exports were copied is refused with `55000`.
