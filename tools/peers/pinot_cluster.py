"""The processes that Pinot needs: ZooKeeper, a controller, a broker and a server, with Kafka and a producer to feed them.

Several of Pinot's ports listen on every address, whatever it is told. So all this runs only in a network namespace
of its own, which has nothing but loopback. Its usual ports are free there, and nothing can call in or out.
"""

import http.client
import json
import os
import socket
import subprocess
import sys
from pathlib import Path
from typing import Any

SOURCES = Path(__file__).resolve().with_name("java")
JARS = Path(os.environ.get("PEER_JARS", SOURCES.parents[2] / "target/peers")).resolve()
JAVA = f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java"
OPENED = ["java.nio", "sun.nio.ch", "java.lang", "java.util", "java.lang.reflect", "jdk.internal.misc"]

KAFKA, ZOOKEEPER, CONTROLLER_PORT, BROKER_PORT = "127.0.0.1:9092", "127.0.0.1:2181", 9000, 8099
OUTER_NETWORK = "SILT_PEER_OUTER_NETWORK"


def is_isolated() -> bool:
    network = os.readlink("/proc/self/ns/net")
    return os.environ.get(OUTER_NETWORK, network) != network


def isolate() -> None:
    """Starts this program again in namespaces of its own, unless it is there. Whatever it starts then ends with it."""
    if not is_isolated():
        os.environ[OUTER_NETWORK] = os.readlink("/proc/self/ns/net")
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", *(["--map-root-user"] if os.geteuid() else [])]
        os.execvp("unshare", [*unshare, "sh", "-c", 'ip link set lo up && "$@"', "sh", sys.executable, *sys.argv])


def call(port: int, method: str, path: str, body: object = None) -> Any:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
    try:
        connection.request(method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json"})
        reply = connection.getresponse()
        if reply.status >= 300:
            raise RuntimeError(f"{path}: {reply.read().decode()}")
        return json.load(reply)
    finally:
        connection.close()


class Java:
    """A JVM on some cores, which answers a line with a line of numbers."""

    def __init__(self, name: str, folder: Path, cores: list[int], jars: str, gigabytes: int, *words: object) -> None:
        self.log = folder / f"{name}.log"
        options = [
            f"-Xms{gigabytes}g",
            f"-Xmx{gigabytes}g",
            "-XX:+UseG1GC",
            "-XX:+UseTransparentHugePages",
            "-XX:-UsePerfData",
            "-Xlog:disable",
            f"-Djava.io.tmpdir={folder}",
            f"-Djdk.net.hosts.file={folder / 'hosts'}",
            f"-Dlog4j2.configurationFile={SOURCES / 'log4j2.properties'}",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "-Dio.netty.tryReflectionSetAccessible=true",
            *(f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED),
        ]
        command = ["taskset", "-c", ",".join(map(str, cores)), JAVA, *options, "-cp", f"{JARS / jars}/*", *map(str, words)]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)

    def reply(self) -> list[int]:
        assert self.process.stdout
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"{self.log.stem} ended: {self.log.read_text()[-3000:]}")
        return [int(word) for word in line.split()]

    def tell(self, *words: object) -> None:
        print(*words, file=self.process.stdin, flush=True)

    def ask(self, *words: object) -> list[int]:
        self.tell(*words)
        return self.reply()

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Cluster:
    """Pinot has the database's cores. Kafka and the producer have the driver's, and so cost it nothing."""

    def __init__(self, folder: Path, cores: list[int], driver_cores: list[int]) -> None:
        if not is_isolated():
            raise RuntimeError("Pinot needs a network namespace of its own")
        if not (JARS / "pinot").is_dir():
            raise RuntimeError(f"{JARS} lacks Pinot, which `make peers` fetches")
        self.folder, self.cores, self.driver_cores = folder, cores, driver_cores
        self.roles: list[Java] = []
        self.feeders: list[Java] = []
        (folder / "hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()}\n")

    def settings_file(self, name: str, settings: dict[str, object]) -> Path:
        file = self.folder / f"{name}.properties"
        file.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return file

    def start_kafka(self) -> Java:
        """Returns the producer."""
        settings: dict[str, object] = {
            "process.roles": "broker,controller",
            "node.id": 0,
            "controller.quorum.voters": "0@127.0.0.1:9093",
            "controller.listener.names": "CONTROLLER",
            "listeners": f"PLAINTEXT://{KAFKA},CONTROLLER://127.0.0.1:9093",
            "log.dirs": self.folder / "kafka",
            "offsets.topic.replication.factor": 1,
        }
        file, place = self.settings_file("kafka", settings), (self.folder, self.driver_cores)
        formatter = Java("format", *place, "kafka", 1, "kafka.tools.StorageTool", "format", "-t", "A" * 21 + "Q", "-c", file)
        formatter.process.communicate()
        if formatter.process.returncode:
            raise RuntimeError(formatter.log.read_text())
        threads = max(1, len(self.driver_cores) // 2)
        self.feeders.append(Java("kafka", *place, "kafka", 1, "kafka.Kafka", file))
        self.feeders.append(Java("producer", *place, "pinot", 2, SOURCES / "Produce.java", KAFKA, threads, self.folder))
        return self.feeders[-1]

    def launch(self, role: str, gigabytes: int, *words: object) -> Java:
        launcher = ["-XX:MaxDirectMemorySize=16g", SOURCES / "Start.java", f"Start{role}"]
        self.roles.append(Java(role.lower(), self.folder, self.cores, "pinot", gigabytes, *launcher, *words))
        return self.roles[-1]

    def start_pinot(self) -> Java:
        """Returns the server. One server has the whole table, which spares it all shuffles over the network."""
        cores, zookeeper = len(self.cores), ["-zkAddress", ZOOKEEPER]
        keeper = self.launch("Zookeeper", 1, "-dataDir", "zookeeper")
        controller = self.launch("Controller", 1, *zookeeper, "-controllerHost", "127.0.0.1", "-dataDir", self.folder / "deep-store")
        settings = {
            "pinot.server.startup.enableServiceStatusCheck": "false",
            "pinot.server.instance.realtime.alloc.offheap.direct": "true",
            "pinot.server.instance.realtime.max.parallel.segment.builds": cores,
        }
        overrides = [word for key, value in settings.items() for word in ("-configOverride", f"{key}={value}")]
        broker = self.launch("Broker", max(1, cores // 8), *zookeeper, "-brokerHost", "127.0.0.1")
        server = self.launch("Server", max(2, cores), *zookeeper, "-serverHost", "127.0.0.1", *overrides)
        keeper.ask("start")
        controller.ask("start")
        broker.tell("start")
        server.ask("start")
        broker.reply()
        return server

    def cpu_seconds(self) -> float:
        return sum(role.cpu_seconds() for role in self.roles)

    def stop(self) -> None:
        for java in self.feeders + self.roles:
            java.process.kill()
            java.process.communicate()
