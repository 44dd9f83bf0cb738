"""Runs every workload against an empty cluster, and records it. Break the cluster meanwhile; mend it before the end."""

import argparse
import multiprocessing
import time
from pathlib import Path

from client import Client, connect
from workloads import WORKLOADS


def act(actor, name, options, deadline):
    actor(Client(name, options, deadline))


def run(actors, label, options, deadline):
    processes = [
        multiprocessing.Process(target=act, args=(actor, f"{label}{i}", options, deadline), daemon=True)
        for i, actor in enumerate(actors)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return all(process.exitcode == 0 for process in processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a new folder for the record")
    parser.add_argument("nodes", nargs="+", help="HOST:PORT of each query node")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--pause", type=float, default=0, help="seconds that each client adds between operations")
    parser.add_argument("--snapshot-seconds", type=float, default=310, help="how long to keep a REPEATABLE READ open")
    parser.add_argument("--location", default="s3://audit", help="a bucket that the nodes allow COPY to use")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.record.mkdir(parents=True)

    with connect(options.nodes[0]) as db:
        for workload in WORKLOADS:
            for statement in workload.TABLES:
                db.execute(statement)
    writers = [actor for workload in WORKLOADS for actor in workload.WRITERS]
    readers = [actor for workload in WORKLOADS for actor in workload.READERS]
    finished = run(writers + readers, "c", options, time.monotonic() + options.seconds)
    raise SystemExit(not (run(readers, "last", options, time.monotonic()) and finished))


if __name__ == "__main__":
    main()
