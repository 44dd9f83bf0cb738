"""Runs the benchmark's `model` on many machines, in three zones. docs/benchmark.md has the steps.

Give the same command to every machine, with its own --machine. Each does its part of the step, if it has one.

    machines   List the machines, and the zone of each that has one.
    start      Run every node that is not running. A query node gets an empty disk.
    load       Load the orders in bulk.
    model      Age the table and drive the run. Its log says when it wants each fault.
    kill-one   Kill the last query node.
    kill-all   Kill every query node.
    rehearse   Do all of those on this host. A zone that is cut off is paused instead.
"""

import argparse
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from layout import ROLES, Layout, Machine, Size
from machine import Driver, Node, Run
from rehearsal import is_ready, wait_until

ZONES = "abc"
#: The store stands for a service that outlives any zone.
ZONED_ROLES = ("log", "delta", "query")
QUERY_OPTIONS = "--allow-location s3://lanternfall"

SIZES = {
    "full": Size(
        {"driver": 1, "loader": 4, "store": 32, "log": 3, "delta": 9, "query": 40},
        180,
        "--size quick --orders 10000000000 --load-connections 32",
        100,
        {
            # A delta node keeps a copy of the log's tail, which must fit its disk beside its indexes.
            "log": "--set log.budget_bytes=8GB,log.message_bytes=16MiB",
            "delta": "--delta-budget 8GiB --set log.min_filtered_feed_nodes=99",
            # The disk has room for a node's own share and its second copies, but then for no copies of files.
            "query": f"{QUERY_OPTIONS} --set cache.disk_bytes=20GiB,cache.copy_bytes=0",
        },
    ),
    "rehearsal": Size(
        {"driver": 1, "loader": 1, "store": 2, "log": 3, "delta": 3, "query": 6},
        30,
        "--size quick --orders 8000000 --tablets 1 --sources 16 --tables 20 --rate 500 --dashboards 1",
        5,
        {
            "log": "--memory 1GiB --set log.budget_bytes=1GB,fold.max_tablets=1",
            "delta": "--memory 1GiB --delta-budget 512MiB",
            "query": f"{QUERY_OPTIONS} --memory 1GiB --set cache.memory_bytes=32MiB,cache.disk_bytes=256MiB,cache.copy_bytes=0",
        },
    ),
}


def zone_of(machine: Machine) -> str | None:
    return ZONES[(machine.rank - 1) % len(ZONES)] if machine.role in ZONED_ROLES else None


@dataclass(frozen=True)
class ZonedNode(Node):
    def command(self) -> list[str]:
        zone = zone_of(self.machine)
        return super().command() + (["--zone", zone] if zone else [])

    def take(self, step: str) -> None:
        fleet = self.run.fleets[0]
        if step == "start":
            self.resize(fleet)
        elif self.machine.role == "query" and (step == "kill-all" or self.machine.rank == fleet):
            self.signal(signal.SIGKILL)
            wait_until(lambda: self.pid() is None, f"{self.machine.name} to end")


def load(run: Run, machine: Machine) -> int:
    options = f"--run model --driver {machine.number + 1}/{run.layout.first_of('store')} --load-only --bulk-load"
    return Driver(run).bench(f"load-{machine.number}", options)


def model(run: Run, *, has_views: bool) -> int:
    """With no view, the warm-up is the time for learning."""
    seconds = run.layout.size.phase_seconds
    learning = f"--views --warm-up {seconds}" if has_views else f"--warm-up {seconds * 10 // 3}"
    return Driver(run).measure("model", f"--run model {learning} --measure {seconds}")


def rehearse(run: Run, *, has_views: bool) -> int:
    nodes = [ZonedNode(run, machine) for role in ROLES for machine in run.layout.all_of(role)]
    log = run.results / "model.log"

    def take(step: str) -> None:
        for node in nodes:
            node.take(step)

    def deal(request: str) -> None:
        match request.split():
            case ["kill", "one", *_]:
                take("kill-one")
            case ["cut", "off", "zone", zone] | ["let", "zone", zone, "back"]:
                for node in filter(lambda it: zone_of(it.machine) == zone, nodes):
                    node.signal(signal.SIGSTOP if request.startswith("cut") else signal.SIGCONT)
            case _:
                seen = log.read_text().count("that has been seen")
                take("kill-all")
                wait_until(lambda: log.read_text().count("that has been seen") > seen, "the driver to notice")
                take("start")

    threads = ThreadPoolExecutor(len(nodes))
    try:
        take("start")
        wait_until(lambda: all(is_ready(node) for node in nodes if node.machine.role == "query"), "the query nodes")
        if any(threads.map(lambda node: load(run, node.machine), nodes[: run.layout.first_of("store")])):
            raise RuntimeError(f"the load failed; its logs are in {run.results}")
        log.write_text("")
        driving, dealt = threads.submit(model, run, has_views=has_views), 0
        while not driving.done():
            for request in re.findall(r"-- now (.*)\n", log.read_text())[dealt:]:
                print(request, flush=True)
                deal(request)
                dealt += 1
            time.sleep(0.2)
        return driving.result()
    finally:
        for node in nodes:
            node.signal(signal.SIGKILL)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["machines", "start", "load", "model", "kill-one", "kill-all", "rehearse"])
    parser.add_argument("--silt", type=Path, default=Path("target/release/silt"))
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--no-views", action="store_true", help="declare none, and leave Silt ten minutes to learn")
    parser.add_argument("--hosts", default="127.0.0.1", help="each machine's name, with {} for its number")
    parser.add_argument("--port", type=int, default=5500, help="the first of a machine's three ports")
    parser.add_argument("--machine", type=int, help="this machine's number, from 0")
    parser.add_argument("--seed", type=int, default=0, help="of the workload; choose a new one for each load")
    parser.add_argument("--data", type=Path, default=Path("/var/lib/silt"))
    parser.add_argument("--results", type=Path, default=Path("/var/log/silt"))
    args = parser.parse_args()
    if args.step not in ("machines", "rehearse") and args.machine is None:
        parser.error(f"{args.step} needs --machine")
    return args


def main() -> int:
    args = parse_arguments()
    layout = Layout(SIZES[args.size], args.hosts, args.port)
    run = Run(args.silt.absolute(), layout, [layout.size.counts["query"]], args.seed, args.data.absolute(), args.results.absolute())
    if args.step == "machines":
        for role in ROLES:
            print(f"{role:7} {layout.size.counts[role]:4} from number {layout.first_of(role)}")
        for zone in ZONES:
            print(f"zone {zone}: {[it.number for role in ZONED_ROLES for it in layout.all_of(role) if zone_of(it) == zone]}")
        return 0

    run.data.mkdir(parents=True, exist_ok=True)
    run.results.mkdir(parents=True, exist_ok=True)
    if args.step == "rehearse":
        return rehearse(run, has_views=not args.no_views)
    machine = layout.machine(args.machine)
    match args.step, machine.role:
        case "load", "driver" | "loader":
            return load(run, machine)
        case "model", "driver":
            return model(run, has_views=not args.no_views)
        case "start" | "kill-one" | "kill-all", _:
            ZonedNode(run, machine).take(args.step)
    return 0


if __name__ == "__main__":
    sys.exit(main())
