"""Runs the benchmark against Silt and its peers, one after another on the same cores, and draws the result.

Options that are not listed here go to `silt bench`: --size, --orders, --measure and so on.
"""

import argparse
import json
import random
import subprocess
import sys
from pathlib import Path

NAMES = {"silt": "Silt", "clickhouse": "ClickHouse, FINAL", "duckdb": "DuckDB, upserts", "ceiling": "DuckDB, frozen"}


def run(system, arguments, options, rate=None):
    file = arguments.out / (f"{system}-at-{rate}.json" if rate else f"{system}.json")
    options = [*options, "--rate", str(rate or arguments.rate)] if rate or arguments.rate else options
    if system == "silt":
        command = [arguments.silt, "bench", "--json", file, *options]
    else:
        command = [sys.executable, Path(__file__).with_name("drive.py"), system, file, arguments.silt, *options]
    subprocess.run(command, check=True)
    return json.loads(file.read_text())


def measure(system, arguments, options):
    """The report at the full rate, and at lower ones until the stream is held."""
    reports = [run(system, arguments, options)]
    while system != "ceiling" and not held(reports[-1]) and len(reports) <= arguments.slower_runs:
        offered, taken = reports[-1]["plan"]["shape"]["changes_per_second"], reports[-1]["changes_per_second"]
        reports.append(run(system, arguments, options, rate=max(10, int(min(offered, taken) / 2))))
    return reports


def held(report):
    return report["rules"][1]["passed"]


def summarise(system, reports):
    """If no rate was held, the last one tried stands in for it, and says so."""
    last = reports[-1]
    return {
        "system": NAMES[system],
        "streams": system != "ceiling",
        "held": held(last),
        "changes_per_second": last["changes_per_second"],
        "changes_per_second_at_full_rate": reports[0]["changes_per_second"],
        "ack_p99_ms": last["ack_p99_ms"],
        "dashboard_p50_ms": last["dashboards"]["p50_ms"],
        "dashboard_p99_ms": last["dashboard_p99_ms"],
        "cpu_ms_a_dashboard": last["query_cpu_ms_a_dashboard"],
        "answers_checked": last["answers_checked"],
    }


def wait(ms):
    return "over 60 s" if ms is None else f"{ms / 1000:.2f} s"


def rate(row):
    return "no stream" if not row["streams"] else f"{row['changes_per_second']:,.0f}{'' if row['held'] else ', late'}"


def draw(rows, title, file):
    import matplotlib

    matplotlib.use("svg")
    from matplotlib import pyplot

    size = (10, 1.4 + 0.5 * len(rows))
    figure, (waits, rates) = pyplot.subplots(1, 2, figsize=size, sharey=True, layout="constrained")
    names = [row["system"] for row in rows]
    colours = ["#b5651d" if name == "Silt" else "#9aa5ad" for name in names]
    bars = waits.barh(names, [(row["dashboard_p99_ms"] or 60_000) / 1000 for row in rows], color=colours, log=True)
    waits.bar_label(bars, [wait(row["dashboard_p99_ms"]) for row in rows], padding=4)
    waits.set(xlim=(0.01, 1000), xlabel="dashboard p99, seconds (less is better)")
    waits.invert_yaxis()
    bars = rates.barh(names, [row["changes_per_second"] for row in rows], color=colours)
    rates.bar_label(bars, [rate(row) for row in rows], padding=4)
    fastest = max(1, *(row["changes_per_second"] for row in rows))
    rates.set(xlim=(0, 1.35 * fastest), xlabel="at this many changes a second")
    for axes in (waits, rates):
        axes.spines[["top", "right"]].set_visible(False)
    figure.suptitle(title)
    figure.savefig(file)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--silt", default="target/release/silt", help="the binary")
    parser.add_argument("--out", type=Path, default=Path("target/comparison"), help="where reports and the picture go")
    parser.add_argument("--systems", default=",".join(NAMES), help="which to run (%(default)s)")
    parser.add_argument("--seed", default=str(random.getrandbits(32)))
    parser.add_argument("--rate", help="the changes a second to try first")
    parser.add_argument("--slower-runs", type=int, default=4, help="at most so many, after one that lost the stream")
    arguments, options = parser.parse_known_args()
    arguments.out.mkdir(parents=True, exist_ok=True)

    rows = []
    for system in arguments.systems.split(","):
        reports = measure(system, arguments, ["--seed", arguments.seed, *options])
        rows.append(summarise(system, reports))
        (arguments.out / "comparison.json").write_text(json.dumps(rows, indent=2))
    plan = reports[0]["plan"]
    title = f"Lanternfall: {plan['shape']['orders']:,} orders, {plan['dashboards_per_second']:g} dashboards a second"
    draw(rows, title, arguments.out / "comparison.svg")

    print(f"\n{title}, seed {arguments.seed}\n")
    print(f"{'':20}{'changes a second':>18}{'p50':>12}{'p99':>12}{'CPU each':>12}{'answers checked':>18}")
    for row in rows:
        p50, p99 = wait(row["dashboard_p50_ms"]), wait(row["dashboard_p99_ms"])
        cpu = wait(row["cpu_ms_a_dashboard"]) if row["cpu_ms_a_dashboard"] else ""
        print(f"{row['system']:20}{rate(row):>18}{p50:>12}{p99:>12}{cpu:>12}{row['answers_checked']:>18}")
    print(f"\nThe picture is {arguments.out / 'comparison.svg'}")


if __name__ == "__main__":
    main()
