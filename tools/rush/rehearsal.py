"""Every step of a morning rush, with a process on this host for each machine."""

import json
import re
import signal
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from machine import HTTP_PORT_OFFSET, Driver, Node, Run

PATIENCE_SECONDS = 300


def wait_until(holds: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.2)


def is_ready(node: Node) -> bool:
    try:
        with urllib.request.urlopen(f"http://{node.machine.address(HTTP_PORT_OFFSET)}/readyz", timeout=5):
            return True
    except OSError:
        return False


def rehearse(run: Run, rates: dict[int, float]) -> int:
    """With `rates`, it goes straight from the load to `elastic`. Returns the exit code of that."""
    most = max(rank for event in run.events() for rank in event.queries)
    nodes = [Node(run, run.layout.machine(number)) for number in range(run.layout.query(most).number + 1)]
    queries, driver = nodes[-most:], Driver(run)

    def resize(count: int) -> None:
        print(f"{count} query nodes", flush=True)
        for node in nodes:
            node.resize(count)
        wait_until(lambda: all(map(is_ready, queries[:count])) and not any(node.pid() for node in queries[count:]), f"{count} nodes")

    def measure_rates() -> dict[int, float]:
        log = run.results / "capacity.log"
        log.write_text("")
        capacity = threads.submit(driver.capacity)
        for count in sorted(set(run.fleets))[1:]:
            while f"changing to {count} query nodes" not in log.read_text() and not capacity.done():
                time.sleep(0.2)
            resize(count)
        # Processes that share their cores gain nothing from being many, so the verdict means nothing here.
        capacity.result()
        halves = {int(nodes): float(rate) for nodes, rate in re.findall(r"(\d+)@([\d.]+)", log.read_text())}
        resize(run.fleets[0])
        driver.saturate()
        return halves | {run.fleets[0]: round(json.loads((run.results / "saturate.json").read_text())["dashboards_per_second"] / 2, 2)}

    threads = ThreadPoolExecutor(len(nodes))
    try:
        resize(run.fleets[0])
        if any(threads.map(driver.load, [node.machine for node in nodes[: run.layout.first_of("store")]])):
            raise RuntimeError(f"the load failed; its logs are in {run.results}")
        rates = rates or measure_rates()
        print(f"elastic, at {rates} dashboards a second", flush=True)
        start_at = int(time.time()) + 10
        timetables = [threads.submit(node.follow_timetable, start_at, mimics_outside_faults=True) for node in queries]
        code = driver.elastic(start_at, rates)
        for timetable in timetables:
            timetable.result()
        return code
    finally:
        # A timetable that is still running could start a node afterwards.
        threads.shutdown()
        for node in nodes:
            node.signal(signal.SIGKILL)
