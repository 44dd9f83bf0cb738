"""Draws the rows that compare.py saved. It takes several files, and draws the worst of the runs that were repeated.

    chart.py PICTURE.svg comparison.json...
"""

import json
import sys
from pathlib import Path
from typing import Literal, TypedDict

NAMES = {"silt": "Silt", "pinot": "Pinot", "clickhouse": "ClickHouse", "duckdb": "DuckDB", "ceiling": "DuckDB, frozen"}
NEVER_MS = 60_000

Figure = Literal["dashboard_p99_ms", "fresh_p99_ms"]
TITLES: dict[Figure, str] = {"dashboard_p99_ms": "A dashboard's wait, p99", "fresh_p99_ms": "From a change until it is visible, p99"}


class Row(TypedDict):
    """One run. A wait that never ended is None."""

    system: str
    orders: int
    dashboards_per_second: float
    offered: int
    taken: int
    held: bool
    fresh_p50_ms: float | None
    fresh_p99_ms: float | None
    dashboard_p50_ms: float | None
    dashboard_p99_ms: float | None
    cpu_ms_a_dashboard: float | None
    answers_checked: int
    answers_wrong: int


def wait(ms: float | None) -> str:
    return "never" if ms is None else f"{ms:.0f} ms" if ms < 1000 else f"{ms / 1000:.1f} s"


def worst(rows: list[Row], figure: Figure) -> Row:
    return max(rows, key=lambda row: NEVER_MS if row[figure] is None else row[figure] or 0)


def label(row: Row, figure: Figure) -> str:
    if figure == "fresh_p99_ms" and row[figure] is None:
        return f"fell behind: took {row['taken']:,} a second"
    return "timed out" if row[figure] is None else wait(row[figure])


def draw(rows: list[Row], file: Path) -> None:
    import matplotlib
    from matplotlib.figure import Figure as Picture

    # For each rate, the runs of each system. The frozen copy has no stream, so it stands apart.
    groups: dict[int, dict[str, list[Row]]] = {}
    for row in sorted(rows, key=lambda row: list(NAMES).index(row["system"])):
        groups.setdefault(0 if row["system"] == "ceiling" else row["offered"], {}).setdefault(row["system"], []).append(row)
    rates = sorted(groups, reverse=True)
    heights = [len(groups[rate]) + 0.4 for rate in rates]

    picture = Picture(figsize=(10, 1.3 + 0.3 * sum(heights) + 0.3 * len(rates)), layout="constrained")
    grid = picture.subplots(len(rates), 2, sharex=True, sharey="row", squeeze=False, height_ratios=heights)
    for rate, panels in zip(rates, grid, strict=True):
        systems = groups[rate]
        panels[0].set_title(f"{rate:,} changes a second" if rate else "No stream", loc="left", fontsize=10, fontweight="bold")
        for figure, axes in zip(TITLES, panels, strict=True):
            axes.set(xscale="log", xlim=(5, 5 * NEVER_MS), ylim=(len(systems) - 0.4, -0.6))
            axes.set_yticks(range(len(systems)), [NAMES[system] for system in systems])
            axes.set_xticks([10, 100, 1000, 10_000], ["10 ms", "100 ms", "1 s", "10 s"])
            axes.minorticks_off()
            axes.spines[["top", "right"]].set_visible(False)
            if rate == rates[-1]:
                axes.set_xlabel(TITLES[figure])
            for place, (system, runs) in enumerate(systems.items()):
                if system == "ceiling" and figure == "fresh_p99_ms":
                    continue
                row, colour = worst(runs, figure), "#b5651d" if system == "silt" else "#7d8a94"
                ms = row[figure]
                length = NEVER_MS if ms is None else ms
                axes.barh(place, length, color=colour if all(run["held"] for run in runs) else "white", edgecolor=colour)
                axes.text(length * (0.9 if ms is None else 1.1), place, label(row, figure), va="center", ha="right" if ms is None else "left")
    picture.suptitle(f"Lanternfall: {rows[0]['orders']:,} orders, {rows[0]['dashboards_per_second']:g} dashboards a second")
    picture.supxlabel("Less is better, on a logarithmic scale. A bar is hollow if the stream was not held.", fontsize=9)
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "silt"}):
        picture.savefig(file, metadata={"Date": None})


if __name__ == "__main__":
    draw([row for saved in sys.argv[2:] for row in json.loads(Path(saved).read_text())], Path(sys.argv[1]))
