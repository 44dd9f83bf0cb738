# OP-6: A backup, a restore and a check fail over a link of 100 Mbit/s

**How it showed.** An independent test, by a model, saw each fail after 30 seconds with "the object store is away".

**Cause.** They began 64 objects at once, and each request had to get 1 MiB/s.

**Fix.** They use the window that delta nodes have, which keeps about a second of bytes in flight. And a request of theirs passes its deadline for as long as others are being answered.
That alone still failed at 20 Mbit/s: the smallest window takes over three seconds there, and each slow request was sent up to three times. So these requests are not hedged, and an attempt has time for the whole of that window.

**Cost.** A transfer begins with two requests at a time, until the window has grown. A request that is lost costs 13 seconds or more.

**Test.** `slow_transfers.a_backup_and_its_restore_work_over_a_slow_link`.
