# L-85: After a restart, one lost object and one absent node stop the folds of every table

**How it showed.** An independent review of [L-76's fix](l-71-a-vote-among-the-first.md) deleted one base file, and restarted everything, with one delta node cut off or one log node cut off from the store.
No table was folded again and no checkpoint was taken, so the delta and the log could only grow. Dropping the damaged table did not help, since the last checkpoint still named its file.

**Cause.** Unless every log node and delta node found the probe, the store had to be whole, in case it was a copy and an absent node had the original.

**Fix.** It need not be whole if most of those nodes find the probe, a delta node is among them, and none misses it. While no delta node answers, as in L-76, nothing could be folded anyway.

**Tests.** The two cases of L-85.

**Cost.** An incomplete copy could already become the store if every node was given it. Now it also can if the few that were not are silent. Nothing is deleted in the original, and the missing objects can be put back from there.
[L-78](l-78-an-endpoint-that-moves.md) has since closed this for a copy that has another address. A lost object still holds up folds after a restart while half of the log nodes and delta nodes are absent.
