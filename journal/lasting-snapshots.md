# A snapshot that outlasts its replicas

## The problem

A `REPEATABLE READ READ ONLY` snapshot is promised five minutes. But it lived only in the memory of two delta nodes and
of the log's leader. [Packs carry no LSNs](packs-and-rebuilds.md), so a rebuilt replica answers from its cut on, and an
independent audit lost a snapshot by restarting both. There were three smaller holes. A paused node's snapshot lasted
only until the delta was half full; a new leader could miss a pin; and to cover that, a dead node that it had never heard
held the horizon for 330 s, whether it had pinned anything or not.

## Options

These were weighed on paper; only the last was built.

1. **Keep the checkpoint and the log that the horizon needs, and replay them.** No new format. But five minutes of the
   full stream is 24 GB of log, against a budget of 8. A reader would stop the writers, and each restart would replay minutes.
2. **Let every checkpoint carry all history since the horizon.** It needs a count for each part and each LSN that touched
   it, which is far more than the rows. Everybody pays at every cut, for a snapshot that is seldom there.
3. **Carry history only at the pinned LSNs.** Small, but retired parts, files and tablets must all come back alive in
   the rebuilt replica, and the horizon still cannot move. Five minutes of retired chunks are then 15 GB of an 8 GB delta,
   so at full load the snapshot would fill the budget by itself and be lost for that.
4. **Save a pin as a checkpoint of its own.** A tablet at any LSN is a header and prefixes of streams, which is what a
   manifest already says. So the writer, the reader and the collector of checkpoints all serve as they are. The horizon
   can then pass the pin, and any node can revive any tablet, not only its old replicas.

## What makes it safe

The pin is an entry in the log, so the ledger can hold two rules against any steward: the horizon does not pass an
unsaved pin, and no checkpoint finishes past one. So there is always a way to a pinned LSN: its own manifest, or the last
checkpoint and the log. The collector keeps whatever was retired after the oldest pin, and whatever a pin's manifest names.

A log entry for each snapshot would add a sync to every dashboard tile that uses `BEGIN`. So a snapshot is pinned only
when its client is told that the block is still open, or after half a second. A checkpoint waits a second after its cut
for such latecomers. If a pin is refused all the same, the snapshot is as safe as it used to be, and the node logs that.

## Wrong at first

We thought that the replicas could always save a pin, because the horizon waits for it, and that the rare exception could
be given up after eight tries. The storm's new check met that exception in 3 seeds of 200: the tablet had since been split,
truncated or dropped, and the nodes that still held it had gone. A node can now replay the log up to an unsaved pin, when
every replica has refused, and nothing is given up.

## Does it hold?

The storm passed seeds 0 to 4,999, with 32,250 reads of pinned snapshots after the faults. With the collector made to ignore
pins, 18 of the first 200 seeds fail, and so does `pins.story`.

On real processes, with the emulator and a delta budget of 64 MB, we opened 100 snapshots, with an update of all 50,000 rows
between each. We paused their node for four minutes while the updates went on. After five, we killed every log and delta
node, and wiped both delta disks. All 100 then read their own rows, in 260 ms at the median and 410 at worst. No write
was refused meanwhile.

## What it costs

- Each pin that is open when a checkpoint passes it costs a manifest, and the pieces that neither neighbour has. Pins are
  saved in turn, so a hundred would delay that checkpoint by a hundred rounds of uploads.
- Each pin's tablets are revived apart, and share no chunks.
