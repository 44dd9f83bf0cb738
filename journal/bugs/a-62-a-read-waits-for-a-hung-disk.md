# A-62: A read waits for a delta node whose disk hangs, although the other replica is well

**How it showed.** In an independent audit (seeds 29009 and 29013), one delta node's file system was frozen. A few reads and updates waited until it was thawed, 10 s and 22 s later, also after the node had reported `down`. No answer was wrong.

**Cause.** A large request is not hedged while its replica answers `HasApplied`, which does not touch the disk. When it is asked again, the replicas are in the same order. So it waits for `delta_client.request_timeout`.

**Fix.** Each further round begins with the next replica.

**Test.** The case of A-62, in which reads of spilled chunks hang.

**Cost.** None. Until the node is marked `down`, such a read still waits eight seconds for the second round.
