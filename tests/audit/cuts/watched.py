"""A cluster of namespaces that notices when a node exits unasked or outgrows its memory, and keeps the run's violations."""

import contextlib
import re
import subprocess
import threading
from pathlib import Path
from time import monotonic as now

import network
from botocore.exceptions import BotoCoreError, ClientError
from network import sh

from .storage import Device


class Node(network.Node):
    def __init__(self, cluster, role, name, machine):
        super().__init__(cluster, role, name, machine)
        self.may_exit, self.peak_mib = False, 0
        if cluster.in_memory and role != "store":
            sh("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", self.dir)
        elif cluster.on_devices:
            if not (images := cluster.dir / "images").exists():
                images.mkdir()
                sh("mount", "-t", "tmpfs", "tmpfs", images)
            self.device = Device(self.dir, images / self.dir.name)

    def start(self):
        if not self.is_running():
            with open(self.cluster.dir / f"{self.name}.log", "a") as log:
                print(f"--- started at {now() - self.cluster.zero:.1f} on {self.ip}", file=log)
            super().start()
            self.may_exit = False

    def measure(self):
        with contextlib.suppress(OSError, TypeError, AttributeError):
            kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]
            self.peak_mib = max(self.peak_mib, int(kib) // 1024)

    def kill(self):
        self.cluster.watch()
        self.may_exit = True
        super().kill()


class Cluster(network.Cluster):
    def __init__(self, in_memory, on_devices=False, **shape):
        self.on_devices = on_devices
        self.in_memory, self.zero, self.violations, self.lock = in_memory, now(), [], threading.Lock()
        super().__init__(**shape)

    def stop(self):
        for node in self.everyone:
            node.kill()
            subprocess.run(["umount", node.dir], capture_output=True)
        sh("rm", "-rf", self.dir / "disks")

    def machine(self):
        return network.Machine(next(self.numbers))

    def node(self, role, name):
        self.everyone.append(Node(self, role, name, self.machine()))
        return self.everyone[-1]

    def set_rules(self, key, rules):
        with self.lock:
            super().set_rules(key, rules)

    def say(self, *words):
        print(f"{now() - self.zero:6.1f}", *words, flush=True)

    def violate(self, promise, what):
        """Of those that differ only in their numbers, the first two are shown."""
        self.violations.append((promise, kind := re.sub(r"[\d.]+", "N", what)[:120]))
        if self.violations.count((promise, kind)) <= 2:
            self.say("VIOLATION", promise, what[:1500])

    def watch_names(self, over):
        """No name in the store may come to stand for other bytes."""
        self.versions = {}
        while not over.wait(1):
            with contextlib.suppress(BotoCoreError, ClientError):
                for page in self.s3.get_paginator("list_objects_v2").paginate(Bucket="silt"):
                    for entry in page.get("Contents", []):
                        if self.versions.setdefault(entry["Key"], entry["ETag"]) != entry["ETag"]:
                            self.violate("P8", f"{entry['Key']} has been written twice")

    def watch(self):
        for node in self.everyone:
            node.measure()
            if node.process and not node.may_exit and not node.is_running():
                node.may_exit = True
                last = (self.dir / f"{node.name}.log").read_text(errors="replace").splitlines()[-3:]
                # The store refuses the key of a node that starts with a wrong clock, and P63 then has it stop.
                if not (last[0].startswith("--- started") and re.match("error: cannot use .*RequestTimeTooSkewed", last[-1])):
                    self.violate("P66", f"{node} exited unasked with status {node.process.returncode}: {last}")
