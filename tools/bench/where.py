"""Prints where a cluster's time went, as tables in Markdown, from the output of `sample.py`.

    python3 tools/bench/where.py samples.jsonl.gz --skip 720 --seconds 1200 --slow slow.csv

For `--slow`, save the history before the cluster stops:

    psql --csv -c "SELECT started_at, duration_ms, query FROM silt.query_history WHERE reason = 'slow'" > slow.csv
"""

import argparse
import bisect
import csv
import gzip
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

Span = tuple[float, float]
MIN_CORES_SHOWN = 0.05
GIB = 1 << 30


@dataclass
class Series:
    """Totals so far, by Unix time."""

    times: list[float] = field(default_factory=list)
    values: list[Any] = field(default_factory=list)

    def add(self, at: float, value: Any) -> None:
        self.times.append(at)
        self.values.append(value)

    def at(self, time: float) -> Any:
        return self.values[max(bisect.bisect(self.times, time) - 1, 0)]

    def between(self, span: Span) -> list[Any]:
        return self.values[bisect.bisect(self.times, span[0]) : bisect.bisect(self.times, span[1])]


@dataclass
class Samples:
    pools: dict[str, Series] = field(default_factory=lambda: defaultdict(Series))
    metrics: dict[str, Series] = field(default_factory=lambda: defaultdict(Series))
    machine: Series = field(default_factory=Series)


def read(path: Path) -> Samples:
    samples = Samples()
    with gzip.open(path, "rt") as lines:
        for sample in map(json.loads, lines):
            for pool, totals in sample.get("pools", {}).items():
                samples.pools[pool].add(sample["at"], totals)
            if "machine" in sample:
                samples.machine.add(sample["at"], sample["machine"])
            if sample.get("metrics"):
                samples.metrics[sample["node"]].add(sample["at"], sample["metrics"])
    return samples


def role_of(name: str) -> str:
    """`query-2/warming` is `query/warming`."""
    return re.sub(r"-\d+", "", name)


def print_table(heads: list[str], rows: Iterable[list[Any]]) -> None:
    for row in [heads, ["---"] * len(heads), *rows]:
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def threads_in_states(samples: Samples, spans: list[Span]) -> dict[str, list[float]]:
    """For each pool, each role and each node: how many threads were computing, in the run queue and on the disk, on average."""
    nanoseconds = sum(end - start for start, end in spans) * 1e9
    states: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0, 0.0])
    for pool, series in samples.pools.items():
        for start, end in spans:
            for state, (before, after) in enumerate(zip(series.at(start), series.at(end))):
                for name in {role_of(pool), pool.partition("/")[0]}:
                    states[name][state] += (after - before) / nanoseconds
    return states


def print_pools(samples: Samples, span: Span, slow: list[Span]) -> None:
    usual, spells = threads_in_states(samples, [span]), threads_in_states(samples, slow or [span])
    sizes: Counter[str] = Counter()
    for pool, size in samples.machine.at(span[1])["threads"].items():
        sizes[role_of(pool)] += size
    shown = sorted(pool for pool, states in usual.items() if "/" in pool and sum(states) >= MIN_CORES_SHOWN)
    heads = ["threads", "computing", "in the run queue", "on the disk", "asleep", "computing in slow spells", "queued in them"]
    print_table(heads, ([pool, *usual[pool], round(sizes[pool] - sum(usual[pool])), *spells[pool][:2]] for pool in shown))


def growth(samples: Samples, node: str, span: Span) -> Counter[str]:
    before, after = (samples.metrics[node].at(time) for time in span)
    return Counter({series: value - before.get(series, 0) for series, value in after.items()})


def print_nodes(samples: Samples, span: Span) -> None:
    states, seconds = threads_in_states(samples, [span]), span[1] - span[0]
    before, after = (samples.machine.at(time) for time in span)

    def row(node: str) -> list[Any]:
        replies = sum(value for series, value in growth(samples, node, span).items() if "rpc_reply_bytes" in series)
        written = after["io"][node]["write_bytes"] - before["io"][node]["write_bytes"]
        resident = max(sample["resident_kib"][node] for sample in samples.machine.between(span)) << 10
        allocated = samples.metrics[node].at(span[1])["silt_memory_allocated_bytes"]
        return [node, *states[node], round(replies / seconds / 1e6), round(written / seconds / 1e6), resident / GIB, allocated / GIB]

    heads = ["node", "computing", "in the run queue", "on the disk", "replies, MB/s", "dirtied, MB/s", "peak GiB", "allocated at the end"]
    print_table(heads, map(row, sorted(samples.metrics)))


def print_waits(samples: Samples, span: Span) -> None:
    grown: Counter[str] = Counter()
    for node in samples.metrics:
        grown.update({f"{role_of(node)}: {series}": value for series, value in growth(samples, node, span).items()})
    counts = {series: count for series, count in sorted(grown.items()) if "_seconds_count" in series and count >= span[1] - span[0]}
    rows = (
        [series.replace("_count", ""), round(count / (span[1] - span[0])), 1e3 * grown[series.replace("_count", "_sum")] / count]
        for series, count in counts.items()
    )
    print_table(["wait", "a second", "mean, ms"], rows)


def print_machine(samples: Samples, span: Span) -> None:
    before, after = (samples.machine.at(time) for time in span)
    seconds = span[1] - span[0]
    stolen = (after["cpu_ticks"][7] - before["cpu_ticks"][7]) / 100 / seconds
    loopback = (after["loopback_bytes"] - before["loopback_bytes"]) / seconds / 1e6
    print(f"The host took {stolen:.2f} cores, and {loopback:.0f} MB a second went over loopback.")
    if disk := [now - then for then, now in zip(before["disk"], after["disk"])]:
        print(f"The disk wrote {disk[6] * 512 / seconds / 1e6:.0f} MB a second, and was busy for {disk[9] / seconds / 10:.0f}% of the time.")


def slow_spells(path: Path, span: Span) -> list[Span]:
    """The times in which some slow query was running."""
    with path.open() as file:
        queries = [row for row in csv.DictReader(file) if row["query"].startswith("SELECT")]
    spells: list[Span] = []
    for start, length_ms in sorted((datetime.fromisoformat(row["started_at"]).timestamp(), float(row["duration_ms"])) for row in queries):
        end = start + length_ms / 1e3
        if spells and start < spells[-1][1]:
            spells[-1] = (spells[-1][0], max(end, spells[-1][1]))
        elif span[0] <= start and end <= span[1]:
            spells.append((start, end))
    return spells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("samples", type=Path)
    parser.add_argument("--skip", type=float, default=0, help="how many seconds to leave out at the start")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--slow", type=Path, help="the slow statements, as CSV")
    args = parser.parse_args()
    samples = read(args.samples)
    start = samples.machine.times[0] + args.skip
    span = (start, start + args.seconds)
    print_pools(samples, span, slow_spells(args.slow, span) if args.slow else [])
    print_nodes(samples, span)
    print_waits(samples, span)
    print_machine(samples, span)


if __name__ == "__main__":
    main()
