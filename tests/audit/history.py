"""What clients sent and what they got back.

An operation ends in one of three ways:

    ok        acknowledged, or answered
    refused   Silt said no, or the commit was never sent: it must leave no trace
    unknown   40003, or the connection broke after the commit was sent: it may take effect at any later time

All clients run on one machine, so `start` and `end` come from one monotonic clock.
"""

import bisect
import itertools
import json
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace as Op

NEVER = float("inf")


def load(folder):
    """The operations of each kind, in the order in which they started."""
    ops = [Op(**json.loads(line)) for file in Path(folder).glob("*.jsonl") for line in file.open()]
    return group(sorted(ops, key=lambda op: op.start), lambda op: op.kind)


def group(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def ok(ops):
    return [op for op in ops if op.outcome == "ok"]


def possible(ops):
    return [op for op in ops if op.outcome != "refused"]


def is_excused(op, troubles):
    """Whether its error is the documented one for a full disk or a wrong clock that there was at the time."""
    if op.code == "42501" and "the store refuses" not in op.message:
        return False  # No clock excuses the denial of a privilege.
    return any(op.code in trouble.excuses and op.start < trouble.end and trouble.start < op.end for trouble in troubles)


class HighWater:
    """The highest of some `(time, value)` events before a given time."""

    def __init__(self, events, initial=0):
        events = sorted(events)
        self.times = [time for time, _ in events]
        self.highest = list(itertools.accumulate((value for _, value in events), max, initial=initial))

    def before(self, time):
        return self.highest[bisect.bisect_left(self.times, time)]


def rising(name, writes, reads):
    """Checks a value that only rises. Writes and reads are `(operation, value)`."""
    acknowledged = HighWater((op.end, value) for op, value in writes if op.outcome == "ok")
    seen = HighWater((op.end, value) for op, value in reads)
    sent = {0: -NEVER}
    for op, value in writes:
        if op.outcome != "refused":
            sent[value] = min(op.start, sent.get(value, NEVER))
    for op, value in reads:
        if value < acknowledged.before(op.start):
            yield "lost or stale", f"{name} is {value}, but {acknowledged.before(op.start)} was acknowledged", op
        elif value < seen.before(op.start):
            yield "real time", f"{name} is {value}, but an earlier query saw {seen.before(op.start)}", op
        if sent.get(value, NEVER) > op.end:
            yield "never written", f"{name} is {value}, which was refused or not yet sent", op


def growing(name, writes, reads, part=lambda item: None):
    """Checks a set to which items are only added, each with contents that never change.

    A write is `(operation, item, contents)`, and several may try to add one item. A read is `(operation, {item: contents})`. It
    covers the items whose `part` is its `op.part`, or all of them if that is `None`.
    """
    sent, known, first_seen = defaultdict(list), {}, {}
    for op, item, contents in writes:
        if op.outcome != "refused":
            sent[item].append((op.start, contents))
        if op.outcome == "ok":
            known[item] = min(op.end, known.get(item, NEVER))
    for op, items in reads:
        for item in items:
            known[item] = min(op.end, known.get(item, NEVER))
    parts = group(sorted(known, key=known.get), part)
    parts[None] = sorted(known, key=known.get)
    for op, items in reads:
        due = itertools.takewhile(lambda item: known[item] < op.start, parts[op.part])
        if missing := [item for item in due if item not in items]:
            yield "lost or stale", f"{name} lacks {missing[:5]}, which were acknowledged or seen before", op
        for item, contents in items.items():
            tries = [contents for start, contents in sent[item] if start < op.end]
            if not tries:
                yield "never written", f"{name} has {item}, which was refused or not yet sent", op
            elif contents not in tries or first_seen.setdefault(item, contents) != contents:
                yield "exactly once", f"{name} has {item} as {contents}, but it was sent as {tries}", op
