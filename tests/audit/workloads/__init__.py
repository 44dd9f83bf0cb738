"""Each workload has `TABLES`, `WRITERS`, `READERS`, and a `check` that yields `(promise, what happened, operation)`."""

from . import bank, cells, feeds, lists, shapes, tiles, tokens, versions, waiters

WORKLOADS = [feeds, lists, cells, versions, bank, shapes, tiles, tokens, waiters]
