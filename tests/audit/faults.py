"""Breaks a cluster on this machine at random, two things at a time, and mends it before it returns."""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster import Cluster


@contextlib.contextmanager
def pause(cluster, node, rng):
    os.kill(node["pid"], signal.SIGSTOP)
    yield
    os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def kill(cluster, node, rng):
    cluster.kill(node)
    yield
    cluster.silt("start", node["name"])


@contextlib.contextmanager
def wipe(cluster, node, rng):
    with kill(cluster, node, rng):
        shutil.rmtree(node["dir"])
        yield


@contextlib.contextmanager
def corrupt(cluster, node, rng):
    """Flips a bit of, or cuts short, each file in its folder."""
    with kill(cluster, node, rng):
        for file in Path(node["dir"]).rglob("*"):
            if (
                file.is_file()
                and file.name != "node.log"
                and (data := bytearray(file.read_bytes()))
                and rng.random() < 0.7
            ):
                at = rng.randrange(len(data))
                data[at] ^= 1
                file.write_bytes(data if rng.random() < 0.7 else data[:at])
        yield


@contextlib.contextmanager
def roll_back(cluster, node, rng):
    """Puts its folder back by a few seconds."""
    with pause(cluster, node, rng):
        subprocess.run(["cp", "-a", node["dir"], old := node["dir"] + ".old"], check=True)
    time.sleep(rng.uniform(0.2, 3))
    with wipe(cluster, node, rng):
        os.rename(old, node["dir"])
        yield


@contextlib.contextmanager
def store_away(cluster, node, rng):
    cluster.store_faults(outage=True)
    yield
    cluster.store_faults()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("folder")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale-deltas", action="store_true", help="this waits for open snapshots, so keep them short")
    options = parser.parse_args()
    cluster, rng, deadline = (
        Cluster(options.binary, options.folder),
        random.Random(options.seed),
        time.monotonic() + options.seconds,
    )
    while time.monotonic() < deadline:
        with contextlib.ExitStack() as faults:
            # Two roles, so never two log disks at once.
            for role in rng.sample(["log", "delta", "query"], 2):
                nodes = cluster.nodes(role)
                node = rng.choice(nodes + [node for node in nodes if node["leader"]])
                fault = rng.choice([pause, pause, kill, wipe, corrupt, roll_back, store_away])
                print(
                    f"{time.monotonic():.0f} {fault.__name__} {node['name']}{' (leader)' * bool(node['leader'])}",
                    flush=True,
                )
                faults.enter_context(fault(cluster, node, rng))
            time.sleep(rng.uniform(0.5, 6))
        time.sleep(1)
        cluster.settle()
        if rng.random() < 0.4:
            print(f"{time.monotonic():.0f} scale {(count := rng.randint(2, 4))}", flush=True)
            cluster.silt("scale", count)
        if options.scale_deltas and rng.random() < 0.2:
            print(f"{time.monotonic():.0f} scale_deltas {(count := rng.randint(2, 4))}", flush=True)
            cluster.silt("scale", "--role", "delta", count)
        if rng.random() < 0.1:
            print(f"{time.monotonic():.0f} wipe_every_delta_node", flush=True)
            with contextlib.ExitStack() as faults:
                for node in cluster.nodes("delta"):
                    faults.enter_context(wipe(cluster, node, rng))
            cluster.settle()


if __name__ == "__main__":
    main()
