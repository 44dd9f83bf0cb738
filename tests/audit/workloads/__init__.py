"""Each workload has `TABLES`, `WRITERS`, `READERS`, and a `check` that yields `(promise, what happened, operation)`."""

from . import bank, cells, feeds, heaps, kinds, lists, loads, merges, serials, shapes, swaps, temps, tiles, tokens
from . import versions, waiters

WORKLOADS = [feeds, lists, cells, versions, bank, shapes, tiles, tokens, waiters]
WORKLOADS += [heaps, serials, merges, swaps, temps, loads, kinds]
