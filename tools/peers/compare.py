"""Runs the benchmark against Silt and its peers, one after another on the same cores, and draws the result.

All of them get the same rate of changes. While any fails to hold it, all are run again at a quarter of it.
Options that are not listed here go to `silt bench`: --size, --orders, --measure and so on.
"""

import argparse
import json
import random
import subprocess
import sys
from pathlib import Path
from typing import Any

from chart import NAMES, Row, draw, wait


def run(system: str, rate: int | None, silt: str, out: Path, options: list[str]) -> Row:
    file = out / (f"{system}-at-{rate}.json" if rate else f"{system}.json")
    file.unlink(missing_ok=True)
    if system == "silt":
        command = [silt, "bench", "--json", str(file)]
    else:
        command = [sys.executable, str(Path(__file__).with_name("drive.py")), system, str(file), silt]
    # A wrong answer fails the command too, but it is a result like any other.
    subprocess.run([*command, *(["--rate", str(rate)] if rate else []), *options], check=False)
    if not file.exists():
        sys.exit(f"{NAMES[system]} left no report")
    return summarise(system, json.loads(file.read_text()))


def summarise(system: str, report: dict[str, Any]) -> Row:
    plan = report["plan"]
    return Row(
        system=system,
        orders=plan["shape"]["orders"],
        dashboards_per_second=plan["dashboards_per_second"],
        offered=round(plan["shape"]["changes_per_second"]),
        taken=round(report["changes_per_second"]),
        held=system == "ceiling" or report["rules"][1]["passed"],
        fresh_p50_ms=report["acknowledgments"]["p50_ms"],
        fresh_p99_ms=report["ack_p99_ms"],
        dashboard_p50_ms=report["dashboards"]["p50_ms"],
        dashboard_p99_ms=report["dashboard_p99_ms"],
        cpu_ms_a_dashboard=report["query_cpu_ms_a_dashboard"],
        answers_checked=report["answers_checked"],
        answers_wrong=report["violations_found"],
    )


def table(rows: list[Row]) -> str:
    lines = [["system", "offered", "taken", "held", "freshness p50 / p99", "dashboard p50 / p99", "CPU each", "wrong answers"]]
    for row in rows:
        freshness = f"{wait(row['fresh_p50_ms'])} / {wait(row['fresh_p99_ms'])}"
        stream = [f"{row['offered']:,}", f"{row['taken']:,}", "yes" if row["held"] else "no", freshness]
        lines.append(
            [
                NAMES[row["system"]],
                *([""] * len(stream) if row["system"] == "ceiling" else stream),
                f"{wait(row['dashboard_p50_ms'])} / {wait(row['dashboard_p99_ms'])}",
                wait(row["cpu_ms_a_dashboard"]) if row["cpu_ms_a_dashboard"] else "",
                f"{row['answers_wrong']:,} of {row['answers_checked']:,}",
            ]
        )
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("   ".join(map(str.rjust, line, widths)) for line in lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--silt", default="target/release/silt", help="the binary")
    parser.add_argument("--out", type=Path, default=Path("target/comparison"), help="where reports and the picture go")
    parser.add_argument("--systems", default=",".join(NAMES), help="which to run (%(default)s)")
    parser.add_argument("--seed", default=str(random.getrandbits(32)))
    parser.add_argument("--rate", type=int, help="the changes a second to try first")
    parser.add_argument("--slower-runs", type=int, default=3, help="at most so many lower rates")
    arguments, options = parser.parse_known_args()
    arguments.out.mkdir(parents=True, exist_ok=True)

    rows: list[Row] = []
    systems, rate = arguments.systems.split(","), arguments.rate
    for _ in range(1 + arguments.slower_runs):
        for system in systems:
            rows.append(run(system, rate, arguments.silt, arguments.out, ["--seed", arguments.seed, *options]))
            (arguments.out / "comparison.json").write_text(json.dumps(rows, indent=2))
        if all(row["held"] for row in rows[-len(systems) :]):
            break
        systems, rate = [system for system in systems if system != "ceiling"], max(10, rows[-1]["offered"] // 4)
    draw(rows, arguments.out / "comparison.svg")
    print(f"\nSeed {arguments.seed}. The picture is {arguments.out / 'comparison.svg'}\n\n{table(rows)}")
    return int(any(row["answers_wrong"] for row in rows))


if __name__ == "__main__":
    sys.exit(main())
