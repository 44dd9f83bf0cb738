#!/usr/bin/env python3
"""Draws the number of query nodes, the load and the waits over a run.

    chart.py REPORT.json PICTURE.svg [SECOND:LABEL ...]

The report is that of `silt bench --json`. Each further argument marks an event, such as "240:one destroyed".
"""

import json
import sys
from pathlib import Path

import matplotlib

matplotlib.use("svg")
from matplotlib import pyplot  # noqa: E402

GIVEN_UP_SECONDS = 60
PERIOD_SECONDS = 10
DARK, LIGHT, ACCENT = "#444444", "#9aa5ad", "#b5651d"


def seconds(latency, figure):
    """A wait that was infinite is drawn at the time when the driver gave up."""
    if latency["count"] == 0:
        return float("nan")
    return GIVEN_UP_SECONDS if latency[figure] is None else latency[figure] / 1000


def main(report, picture, *events):
    timeline = json.loads(Path(report).read_text())["timeline"]
    at = [period["second"] for period in timeline]
    lengths = [PERIOD_SECONDS] + [later - earlier for earlier, later in zip(at, at[1:])]
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (nodes, load, dashboards, writes) = pyplot.subplots(
        4, sharex=True, figsize=(9, 7.5), layout="constrained", height_ratios=(2, 2, 3, 3)
    )
    nodes.step(at, [period["query_nodes_up"] for period in timeline], color=DARK)
    nodes.set(ylabel="query nodes", ylim=(0, None))
    load.step(at, [period["dashboards"]["count"] / length for period, length in zip(timeline, lengths)], color=DARK)
    load.set(ylabel="dashboards / s", ylim=(0, None))
    for axes, what, label, tail in (
        (dashboards, "dashboards", "dashboard wait, s", "worst"),
        (writes, "acknowledgments", "write wait, s", "p99"),
    ):
        for name, colour in ((tail, LIGHT), ("p50", ACCENT)):
            axes.plot(at, [seconds(period[what], f"{name}_ms") for period in timeline], ".-", color=colour, label=name)
        axes.set(ylabel=label, yscale="log")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.legend(frameon=False)
    writes.set(xlabel="seconds from the start of the stream")
    for second, label in (event.split(":", 1) for event in events):
        for axes in figure.axes:
            axes.axvline(float(second), color=LIGHT, linestyle=":", linewidth=1)
        nodes.annotate(label, (float(second), 1.02), xycoords=("data", "axes fraction"), rotation=30, fontsize=8)
    for axes in figure.axes:
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(picture, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
