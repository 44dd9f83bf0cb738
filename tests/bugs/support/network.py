"""A cluster whose nodes each have a network namespace of their own, on one bridge, so that links can be cut."""

import contextlib
import glob
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import boto3
from harness import SILT, has_stopped, until

PATIENCE_S = 180
MEMORY_MIB = 1024
# A run that tests an upgrade points `SILT` at an older build for a while, and that has none of these settings.
LATEST, NEWER_SETTINGS = SILT, ("history.", "engine.auto_rollup_")


def sh(*line, **options):
    return subprocess.run(list(map(str, line)), check=True, capture_output=True, text=True, **options).stdout


# A client of the PostgreSQL protocol, so that no driver stands between an error and its record.


class Failed(Exception):
    """Its code is a SQLSTATE, `broken` or `hung`."""

    def __init__(self, code, message):
        super().__init__(f"{code} {message}")
        self.code, self.message = code, message


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


class Session:
    def __init__(self, ip, user="silt", patience=PATIENCE_S):
        self.ip, self.is_open, self.status = ip, True, b"I"
        try:
            self.socket = socket.create_connection((ip, 5432), 3)
        except OSError as error:
            raise Failed("broken", str(error))
        self.socket.settimeout(patience)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_NODELAY, socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            self.socket.setsockopt(socket.IPPROTO_TCP, option, 1)
        self.input = self.socket.makefile("rb")
        self.exchange(message(b"", struct.pack("!i", 196608) + f"user\0{user}\0database\0silt\0\0".encode()))

    def close(self):
        self.is_open = False
        self.input.close()
        self.socket.close()

    def exchange(self, request, copy_data=b"", dawdle_s=0):
        """Returns the rows, or raises the first error. An error that a broken connection follows keeps its own code."""
        rows, failure, self.tags, self.notices = [], None, [], []
        try:
            self.socket.sendall(request)
            while True:
                head = self.input.read(5)
                if len(head) < 5 or len(body := self.input.read(size := int.from_bytes(head[1:], "big") - 4)) < size:
                    raise ConnectionError("the connection ended")
                match head[:1]:
                    case b"D" | b"d" as kind:
                        rows.append(self.row(body) if kind == b"D" else body.decode().rstrip("\n").split("\t"))
                        if dawdle_s and len(rows) % 10_000 == 0:
                            time.sleep(dawdle_s)
                    case b"C":
                        self.tags.append(body[:-1].decode())
                    case b"N":
                        self.notices.append(body.decode())
                    case b"K":
                        self.key = body
                    case b"G" if copy_data is not None:
                        self.socket.sendall(message(b"d", copy_data) + message(b"c"))
                    case b"E":
                        fields = {field[:1]: field[1:].decode() for field in body.split(b"\0") if field}
                        failure = failure or Failed(fields[b"C"], fields[b"M"])
                    case b"Z":
                        self.status = body
                        break
        except OSError as error:
            self.close()
            failure = failure or Failed("hung" if isinstance(error, TimeoutError) and not error.errno else "broken", str(error))
        if failure:
            raise failure
        return rows

    @staticmethod
    def row(body):
        values, at = [], 2
        while at < len(body):
            size = int.from_bytes(body[at : at + 4], "big", signed=True)
            values.append(None if size < 0 else body[at + 4 : at + 4 + size].decode())
            at += 4 + max(size, 0)
        return values

    def run(self, sql, **options):
        return self.exchange(message(b"Q", sql.encode() + b"\0"), **options)

    def pipeline(self, *statements):
        bind = message(b"B", b"\0" * 8) + message(b"E", b"\0" * 5)
        return self.exchange(b"".join(message(b"P", b"\0" + sql.encode() + b"\0" * 3) + bind for sql in statements) + message(b"S"))

    def cancel(self):
        with contextlib.suppress(OSError), socket.create_connection((self.ip, 5432), 3) as other:
            other.sendall(message(b"", struct.pack("!i", 80877102) + self.key))
            other.recv(1)


def ask(ip, sql, patience=PATIENCE_S):
    with contextlib.closing(Session(ip, patience=patience)) as session:
        return session.run(sql)


# The cluster.


class Machine:
    """A network namespace with one address. Switching it off loses its connections without a word to their other ends."""

    def __init__(self, number):
        self.number, self.ip, self.port = number, f"10.77.0.{number}", f"port{number}"
        self.switch_on()

    def switch_on(self):
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.inside = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        peer = f"peer name eth0 address 02:00:00:00:00:{self.number:02x} netns {self.holder.pid}"
        sh("ip", "-batch", "-", input=f"link add name {self.port} type veth {peer}\nlink set {self.port} master br0 up\n")
        sh(*self.inside, "ip", "-batch", "-", input=f"link set lo up\naddress add {self.ip}/24 dev eth0\nlink set eth0 up\n")

    def switch_off(self):
        sh("ip", "link", "del", self.port)
        self.holder.kill()
        self.holder.communicate()


class Node:
    def __init__(self, cluster, role, name, machine):
        self.cluster, self.role, self.name, self.machine = cluster, role, name, machine
        self.dir = Path(tempfile.mkdtemp(prefix=f"{name}.", dir=cluster.dir / "disks"))
        self.clock = self.dir.with_name(self.dir.name + ".clock")
        self.process, self.store, self.endpoint, self.pauses = None, "s3://silt", None, 0
        self.set_clock(0)

    def __repr__(self):
        return self.name

    @property
    def ip(self):
        return self.machine.ip

    @property
    def zone(self):
        return (int(self.name.split("-")[-1]) - 1) % 3

    def is_running(self):
        return bool(self.process) and self.process.poll() is None

    def set_clock(self, seconds):
        (new := Path(f"{self.clock}.new")).write_text(f"{seconds:+d}\n")
        new.rename(self.clock)

    def start(self):
        if self.is_running():
            return
        cluster = self.cluster
        environment = {**os.environ, "AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt", "AWS_REGION": "us-east-1"}
        if self.role == "store":
            line = ["emulator", "--dir", self.dir, "--listen", f"{self.ip}:9000", *["--calm"] * cluster.calm_store]
        else:
            environment["AWS_ENDPOINT_URL"] = f"http://{(self.endpoint or cluster.store).ip}:9000"
            line = ["node", "--role", self.role, "--name", self.name, "--data-dir", self.dir / "data", "--insecure"]
            line += ["--join", ",".join(f"{node.ip}:5500" for node in cluster.of("log")), "--store", self.store]
            line += ["--listen", "0.0.0.0:5500", "--advertise", self.ip, "--memory", f"{MEMORY_MIB}MiB"]
            settings = [setting for setting in cluster.settings if SILT == LATEST or not setting.startswith(NEWER_SETTINGS)]
            line += ["--allow-location", "s3://audit", *(f"--set={setting}" for setting in settings)]
            if cluster.has_zones:
                line += ["--zone", f"zone-{self.zone}"]
            if cluster.skewed:
                environment |= {"FAKETIME_TIMESTAMP_FILE": str(self.clock), "FAKETIME_CACHE_DURATION": "1", "DONT_FAKE_MONOTONIC": "1"}
                line = ["env", "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0], SILT, *line]
        with open(cluster.dir / f"{self.name}.log", "a") as log:
            line = list(map(str, [*self.machine.inside, *([] if line[0] == "env" else [SILT]), *line]))
            self.process = subprocess.Popen(line, env=environment, stdout=log, stderr=log, start_new_session=True)

    def wait_until_it_serves(self):
        """For a store."""

        def accepts():
            with socket.socket() as caller:
                return caller.connect_ex((self.ip, 9000)) == 0

        until(accepts, what=f"{self} to listen")

    @contextlib.contextmanager
    def paused(self):
        """Its files do not change meanwhile. Pauses may be nested."""
        self.signal(signal.SIGSTOP)
        self.pauses += 1
        try:
            until(lambda: has_stopped(self.process.pid), what=f"{self} to pause")
            yield
        finally:
            self.pauses -= 1
            if not self.pauses:
                self.signal(signal.SIGCONT)

    def signal(self, number):
        if self.is_running():
            self.process.send_signal(number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process and self.process.wait()

    def wipe(self):
        shutil.rmtree(self.dir / "data", ignore_errors=True)

    def get(self, path):
        return urllib.request.urlopen(f"http://{self.ip}:5600{path}", timeout=1).read().decode()

    def status(self):
        try:
            return json.loads(self.get("/status"))
        except (OSError, http.client.HTTPException):
            return {"state": "silent", "leader": False}

    def is_up(self):
        return self.status()["state"] == "up"


def client_of(store):
    return boto3.client("s3", "us-east-1", endpoint_url=f"http://{store.ip}:9000", aws_access_key_id="silt", aws_secret_access_key="silt")


class Cluster:
    def __init__(self, deltas=2, queries=3, settings=(), calm_store=True, skewed=False, has_zones=False):
        self.dir = Path(tempfile.mkdtemp(prefix="silt-net-"))
        (self.dir / "disks").mkdir(parents=True)
        # With history the collector would delete nothing, and so could make no mistake.
        self.settings, self.calm_store, self.skewed = ["history.retention=0s", *settings], calm_store, skewed
        self.rules, self.has_zones = {}, has_zones
        sh("ip", "-batch", "-", input="link add br0 address 02:00:00:00:00:01 type bridge\naddress add 10.77.0.1/24 dev br0\nlink set br0 up\n")
        self.numbers, self.everyone, self.nodes = itertools.count(2), [], []
        self.store = self.node("store", "store")
        self.store.start()
        for role, count in [("log", 3), ("delta", deltas), ("query", queries)]:
            self.nodes += [self.node(role, f"{role}-{i + 1}") for i in range(count)]
        self.s3 = client_of(self.store)
        self.store.wait_until_it_serves()
        self.s3.create_bucket(Bucket="audit")
        for node in self.nodes:
            node.start()
        until(lambda: all(node.is_up() for node in self.nodes), what="the cluster")

    def __enter__(self):
        return self

    def __exit__(self, _, error, __):
        ended = [node for node in self.everyone if node.process and node.process.poll() not in (None, -signal.SIGKILL)]
        if error and ended:
            last_words = (self.dir / f"{ended[0]}.log").read_text(errors="replace").splitlines()[-1:]
            error.add_note(f"{ended} had ended by themselves, the first with: {''.join(last_words)}")
        for node in self.everyone:
            node.kill()

    def node(self, role, name):
        self.everyone.append(Node(self, role, name, Machine(next(self.numbers))))
        return self.everyone[-1]

    def of(self, role):
        return [node for node in self.nodes if node.role == role]

    def leader_if_any(self):
        return next((node for node in self.of("log") if node.status()["leader"]), None)

    def leader(self):
        """Waits for one, since a busy machine can cause an election at any time, or hold a status up."""
        return until(self.leader_if_any, what="a leader")

    def set_rules(self, key, rules):
        self.rules[key] = rules
        body = "\n".join(rule for some in self.rules.values() for rule in some)
        sh("nft", "-f", "-", input=f"flush ruleset\ntable bridge faults {{\nchain links {{\ntype filter hook forward priority 0\n{body}\n}}\n}}\n")

    @contextlib.contextmanager
    def rules_in_force(self, rules):
        self.set_rules(key := object(), rules)
        try:
            yield
        finally:
            self.set_rules(key, [])

    def store_faults(self, **faults):
        url = f"http://{self.store.ip}:9000/_emulator/faults"
        urllib.request.urlopen(urllib.request.Request(url, json.dumps(faults).encode(), method="PUT"), timeout=20).read()

    def objects(self, bucket="silt"):
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        return {entry["Key"]: entry["Size"] for page in pages for entry in page.get("Contents", [])}


def one_way(senders, receivers, condition=""):
    ips = [", ".join({node.ip for node in nodes}) for nodes in (senders, receivers)]
    return [f"ip saddr {{ {ips[0]} }} ip daddr {{ {ips[1]} }} {condition} drop"] if all(ips) else []


def both_ways(some, others, condition=""):
    return one_way(some, others, condition) + one_way(others, some, condition)
