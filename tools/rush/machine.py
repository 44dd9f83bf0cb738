"""What one machine does in a morning rush: it runs one node, or the benchmark's driver."""

import os
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from layout import WARM_UP_SECONDS, Event, Layout, Machine, excused_seconds, timetable

HTTP_PORT_OFFSET, SQL_PORT_OFFSET = 1, 2


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0.0, unix_seconds - time.time()))


@dataclass(frozen=True)
class Run:
    """What all machines agree on."""

    silt: Path
    layout: Layout
    fleets: list[int]
    seed: int
    #: Each machine's data, and its logs and reports.
    data: Path
    results: Path
    settings: str = ""

    def events(self) -> list[Event]:
        return timetable(self.fleets, self.layout.size.phase_seconds)


@dataclass(frozen=True)
class Node:
    run: Run
    machine: Machine

    @property
    def folder(self) -> Path:
        return self.run.data / self.machine.name

    def command(self) -> list[str]:
        layout, me = self.run.layout, self.machine
        listen = "127.0.0.1" if me.host == "127.0.0.1" else "0.0.0.0"
        if me.role == "store":
            machines = ",".join(store.address() for store in layout.all_of("store"))
            options = f"--listen {listen}:{me.rpc_port} --machines {machines} --machine {me.rank}"
            return [str(self.run.silt), "emulator", "--dir", str(self.folder), *options.split()]
        options = (
            f"--role {me.role} --name {me.name} --store s3://silt --insecure {layout.size.node_options[me.role]}"
            f" --join {','.join(log.address() for log in layout.all_of('log'))} --advertise {me.address()}"
            f" --listen {listen}:{me.rpc_port} --http-listen {listen}:{me.rpc_port + HTTP_PORT_OFFSET}"
        )
        if self.run.settings:
            options += f" --set {self.run.settings}"
        if me.role == "query":
            options += f" --sql-listen {listen}:{me.rpc_port + SQL_PORT_OFFSET} --console-listen off"
        return [str(self.run.silt), "node", "--data-dir", str(self.folder), *options.split()]

    def pid(self) -> int | None:
        """Its process, if that runs. Another program may have been given its number since."""
        try:
            pid = int(self.folder.with_suffix(".pid").read_text())
            return pid if os.fsencode(self.folder) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0") else None
        except (FileNotFoundError, ProcessLookupError):
            return None

    def start(self, *, keeps_disk: bool) -> None:
        if self.pid() is not None:
            return
        if not keeps_disk:
            shutil.rmtree(self.folder, ignore_errors=True)
        stores = self.run.layout.all_of("store")
        variables = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
        variables |= {"AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt"}
        variables["AWS_ENDPOINT_URL"] = f"http://{stores[self.machine.number % len(stores)].address()}"
        with (self.run.results / f"{self.machine.name}.log").open("a") as log:
            process = subprocess.Popen(self.command(), stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=variables)
        self.folder.with_suffix(".pid").write_text(str(process.pid))

    def signal(self, number: signal.Signals) -> None:
        if (pid := self.pid()) is not None:
            os.kill(pid, number)

    def resize(self, query_nodes: int) -> None:
        """Runs the node if a fleet of this size has it, and otherwise tells it to leave. A joiner has an empty disk."""
        if self.machine.role in ("driver", "loader"):
            return
        if self.machine.role == "query" and self.machine.rank > query_nodes:
            self.signal(signal.SIGTERM)
        else:
            self.start(keeps_disk=self.machine.role != "query")

    def follow_timetable(self, start_at: int, *, mimics_outside_faults: bool = False) -> None:
        """A rehearsal has no outside, so there a node that is destroyed is killed, and one that is cut off is paused."""
        for event in self.run.events():
            if self.machine.rank not in event.queries or (event.is_from_outside() and not mimics_outside_faults):
                continue
            sleep_until(start_at + event.second)
            match event.action:
                case "start":
                    self.start(keeps_disk=False)
                case "stop":
                    self.signal(signal.SIGTERM)
                case "destroy":
                    self.signal(signal.SIGKILL)
                case "restart":
                    self.signal(signal.SIGKILL)
                    time.sleep(event.lasts_seconds)
                    while self.pid() is not None:
                        time.sleep(0.1)
                    self.start(keeps_disk=True)
                case "pause" | "cut":
                    self.signal(signal.SIGSTOP)
                    time.sleep(event.lasts_seconds)
                    self.signal(signal.SIGCONT)


@dataclass(frozen=True)
class Driver:
    run: Run

    def bench(self, name: str, options: str) -> int:
        """Leaves its output in `name`.log, and ends that with a line that has its exit code."""
        run = self.run
        connect = ",".join(run.layout.query(rank).address(SQL_PORT_OFFSET) for rank in range(1, run.fleets[0] + 1))
        emulator = run.layout.all_of("store")[0].address()
        words = f"bench {run.layout.size.bench_options} --seed {run.seed} --connect {connect} --emulator http://{emulator} {options}"
        command = [str(run.silt), *words.split(), "--json", str(run.results / f"{name}.json")]
        with (run.results / f"{name}.log").open("w") as log:
            print(*command, file=log, flush=True)
            code = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=False).returncode
            print(f"{name} ended with {code}", file=log)
        return code

    def measure(self, name: str, options: str) -> int:
        return self.bench(name, f"--skip-load --check-one-in {self.run.layout.size.check_one_in} {options}")

    def load(self, machine: Machine) -> int:
        loaders = self.run.layout.first_of("store")
        return self.bench(f"load-{machine.number}", f"--driver {machine.number + 1}/{loaders} --load-only --load-connections 4")

    def capacity(self) -> int:
        sizes, seconds = sorted(set(self.run.fleets)), self.run.layout.size.phase_seconds // 6
        fleets = ",".join(map(str, sizes))
        return self.measure("capacity", f"--skip-tables --run capacity --fleets {fleets} --warm-up {seconds} --measure {seconds * len(sizes)}")

    def saturate(self) -> int:
        seconds = self.run.layout.size.phase_seconds
        return self.measure("saturate", f"--skip-tables --reuse off --at-once 8 --warm-up {seconds} --measure {seconds // 4}")

    def elastic(self, start_at: int, rates: dict[int, float]) -> int:
        run, events = self.run, self.run.events()
        fleets = ",".join(f"{nodes}@{rates[nodes]}" for nodes in run.fleets)
        faults = ",".join(f"{start}..{end}" for start, end in excused_seconds(events))
        harmed = ",".join(run.layout.query(rank).name for event in events if event.is_fault() for rank in event.queries)
        seconds = run.layout.size.phase_seconds * len(run.fleets)
        return self.measure(
            "elastic",
            f"--run elastic --fleets {fleets} --warm-up {WARM_UP_SECONDS} --measure {seconds}"
            f" --start-at {start_at} --faults {faults} --harmed {harmed}",
        )
