"""Runs `capacity` and `elastic` on many machines. docs/benchmark.md has the steps.

Give the same command to every machine, with its own --machine. Each does its part of the step, if it has one.

    machines   List the machines that the run needs.
    record     Keep a record of this machine's CPU, network and disk, and of its node's metrics, until it is stopped.
    resize N   Run the store, the log, the delta and the first N query nodes. Later query nodes leave.
    load       Load the orders.
    capacity   Saturate each fleet. Its log says when to resize.
    saturate   Saturate the smallest fleet again, since it slows down as its working set grows.
    elastic    Drive the run, and change and harm the fleet by the clock, from --start-at.
    faults     List the faults of that run which must be dealt from outside.
    rehearse   Do all of those on this host.
"""

import argparse
import json
import sys
from pathlib import Path

from layout import ROLES, SIZES, Layout
from machine import Driver, Node, Run
from recorder import record
from rehearsal import rehearse


def parse_rates(text: str) -> dict[int, float]:
    return {int(nodes): float(rate) for nodes, rate in (pair.split("@") for pair in text.split(","))}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["machines", "record", "resize", "load", "capacity", "saturate", "elastic", "faults", "rehearse"])
    parser.add_argument("query_nodes", type=int, nargs="?", metavar="N")
    parser.add_argument("--silt", type=Path, default=Path("target/release/silt"))
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--fleets", type=lambda text: [int(nodes) for nodes in text.split(",")], default=[8, 58, 200, 8])
    parser.add_argument("--hosts", default="127.0.0.1", help="each machine's name, with {} for its number")
    parser.add_argument("--port", type=int, default=5500, help="the first of a machine's three ports")
    parser.add_argument("--machine", type=int, help="this machine's number, from 0")
    parser.add_argument("--seed", type=int, default=0, help="of the workload; choose a new one for each load")
    parser.add_argument("--data", type=Path, default=Path("/var/lib/silt"))
    parser.add_argument("--results", type=Path, default=Path("/var/log/silt"))
    parser.add_argument("--set", default="", metavar="NAME=VALUE,…", help="more settings for the nodes that this step starts")
    parser.add_argument("--start-at", type=int, metavar="UNIX_SECONDS")
    parser.add_argument("--rates", type=parse_rates, default={}, metavar="N@RATE,…", help="half of what saturates each fleet")
    args = parser.parse_args()
    if args.step not in ("machines", "faults", "rehearse") and args.machine is None:
        parser.error(f"{args.step} needs --machine")
    if (args.step == "resize") != (args.query_nodes is not None):
        parser.error("resize needs a number of query nodes, and no other step takes one")
    if args.step == "elastic" and args.start_at is None:
        parser.error("elastic needs --start-at")
    if (args.step == "elastic" or args.rates) and not set(args.fleets) <= args.rates.keys():
        parser.error("--rates needs a rate for each of --fleets")
    return args


def main() -> int:
    args = parse_arguments()
    layout = Layout(SIZES[args.size], args.hosts, args.port)
    run = Run(args.silt.absolute(), layout, args.fleets, args.seed, args.data.absolute(), args.results.absolute(), args.set)
    try:
        events = run.events()
    except ValueError as error:
        sys.exit(f"--fleets: {error}")
    if args.step == "machines":
        counts = layout.size.counts | {"query": max([run.fleets[0], *(rank for event in events for rank in event.queries)])}
        for role in ROLES:
            print(f"{role:7} {counts[role]:4} from number {layout.first_of(role)}")
        return 0
    if args.step == "faults":
        for event in filter(lambda it: it.is_from_outside(), events):
            machines = [layout.query(rank).number for rank in event.queries]
            print(json.dumps({"second": event.second, "action": event.action, "machines": machines, "lasts": event.lasts_seconds}))
        return 0

    run.data.mkdir(parents=True, exist_ok=True)
    run.results.mkdir(parents=True, exist_ok=True)
    if args.step == "rehearse":
        return rehearse(run, args.rates)
    machine = layout.machine(args.machine)
    match args.step, machine.role:
        case "record", _:
            record(Node(run, machine))
        case "resize", _:
            Node(run, machine).resize(args.query_nodes)
        case "load", "driver" | "loader":
            return Driver(run).load(machine)
        case "capacity", "driver":
            return Driver(run).capacity()
        case "saturate", "driver":
            return Driver(run).saturate()
        case "elastic", "driver":
            return Driver(run).elastic(args.start_at, args.rates)
        case "elastic", "query":
            Node(run, machine).follow_timetable(args.start_at)
    return 0


if __name__ == "__main__":
    sys.exit(main())
