"""Each workload has `TABLES`, `WRITERS`, `READERS`, and a `check` that yields `(promise, what happened, operation)`."""

from . import bank, cells, feeds, lists, shapes, versions

WORKLOADS = [feeds, lists, cells, versions, bank, shapes]
