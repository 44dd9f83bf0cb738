#!/usr/bin/env python3
"""Draws the waits and the number of query nodes over a run.

    chart.py REPORT.json PICTURE.svg

The report is that of `silt bench --json`.
"""

import json
import sys
from pathlib import Path

import matplotlib

matplotlib.use("svg")
from matplotlib import pyplot  # noqa: E402

GIVEN_UP_SECONDS = 60


def seconds(latency, figure):
    """A wait that was infinite is drawn at the time when the driver gave up."""
    if latency["count"] == 0:
        return float("nan")
    return GIVEN_UP_SECONDS if latency[figure] is None else latency[figure] / 1000


def main(report, picture):
    timeline = json.loads(Path(report).read_text())["timeline"]
    at = [period["second"] for period in timeline]
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (nodes, dashboards, writes) = pyplot.subplots(3, sharex=True, figsize=(9, 6.5), layout="constrained")
    nodes.step(at, [period["query_nodes_up"] for period in timeline], color="#444444")
    nodes.set(ylabel="query nodes up", ylim=(0, None))
    for axes, what, tail in ((dashboards, "dashboards", "worst"), (writes, "acknowledgments", "p99")):
        for name, colour in ((tail, "#9aa5ad"), ("p50", "#b5651d")):
            axes.plot(at, [seconds(period[what], f"{name}_ms") for period in timeline], ".-", color=colour, label=name)
        axes.set(ylabel=f"{what}, s", yscale="log")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.legend(frameon=False)
    writes.set(xlabel="seconds from the start of the stream")
    for axes in figure.axes:
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(picture, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
