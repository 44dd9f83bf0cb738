"""A real Kafka, and a real Kafka Connect with Debezium. .ci/install-tools fetches their jars."""

import json
import pathlib
import shutil
import socket
import subprocess
import tempfile
import urllib.request

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

from harness import until

JARS = pathlib.Path(__file__).parents[3] / ".venv/tools/kafka/*"
JAVA = "java", "-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", JARS


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class JavaServer:
    def __init__(self, main, port):
        self.main, self.port = main, port
        self.dir = pathlib.Path(tempfile.mkdtemp(prefix="silt-kafka-"))
        self.settings = self.dir / "settings"

    def configure(self, settings):
        self.settings.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self):
        with open(self.dir / "log", "a") as log:
            self.process = subprocess.Popen([*JAVA, f"-Djava.io.tmpdir={self.dir}", self.main, self.settings], stdout=log, stderr=log)
        until(lambda: is_listening(self.port) or self.process.poll() is not None, 120, self.main)
        if self.process.poll() is not None:
            raise RuntimeError((self.dir / "log").read_text()[-2000:])

    def kill(self):
        self.process.kill()
        self.process.wait()


class Broker(JavaServer):
    """The first is the controller too. Given the folder of `silt certs`, a broker also takes SCRAM over TLS, at `secure`."""

    def __init__(self, number=0, first_port=9100, certs=None, password=None, cluster="AAAAAAAAAAAAAAAAAAAAAQ"):
        super().__init__("kafka.Kafka", first_port + 10 * number)
        self.address, self.secure, controller = (f"127.0.0.1:{port}" for port in (self.port, self.port + 2, first_port + 1))
        listeners = [f"PLAINTEXT://{self.address}"] + [f"CONTROLLER://{controller}"] * (number == 0) + [f"SASL_SSL://{self.secure}"] * bool(certs)
        settings = {
            "process.roles": "broker" if number else "broker,controller",
            "node.id": number,
            "controller.quorum.voters": f"0@{controller}",
            "controller.listener.names": "CONTROLLER",
            "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL",
            "listeners": ",".join(listeners),
            "log.dirs": self.dir / "data",
            "log.index.size.max.bytes": 1 << 20,
            "log.cleaner.dedupe.buffer.size": 8 << 20,
            "log.cleaner.backoff.ms": 500,
            "log.initial.task.delay.ms": 500,
            "num.partitions": 3,
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.num.partitions": 1,
            "transaction.state.log.min.isr": 1,
        }
        users = []
        if certs:
            both = self.dir / "both.pem"
            both.write_text("".join(pathlib.Path(certs, "node", name).read_text() for name in ("node.key", "node.crt")))
            settings |= {"ssl.keystore.type": "PEM", "ssl.keystore.location": both, "sasl.enabled.mechanisms": "SCRAM-SHA-256,SCRAM-SHA-512,PLAIN"}
            settings["listener.name.sasl_ssl.plain.sasl.jaas.config"] = f'org.apache.kafka.common.security.plain.PlainLoginModule required user_plain="{password}";'
            for bits in 256, 512:
                settings[f"listener.name.sasl_ssl.scram-sha-{bits}.sasl.jaas.config"] = "org.apache.kafka.common.security.scram.ScramLoginModule required;"
                users += ["--add-scram", f"SCRAM-SHA-{bits}=[name=user{bits},password={password}]"]
        self.configure(settings)
        subprocess.run([*JAVA, "kafka.tools.StorageTool", "format", "-t", cluster, "-c", self.settings, *users], check=True, capture_output=True)

    def manage(self, verb, *items):
        admin = AdminClient({"bootstrap.servers": self.address, "log_level": 0})
        return [answer.result(60) for answer in getattr(admin, verb)(list(items)).values()]

    def create(self, topic, partitions=1, replicas=1):
        self.manage("create_topics", NewTopic(topic, partitions, replicas))
        client = self.producer(**{"allow.auto.create.topics": False})
        until(lambda: client.list_topics(topic, 60).topics[topic].partitions)

    def producer(self, **settings):
        return Producer({"bootstrap.servers": self.address, "enable.idempotence": True, "log_level": 0, **settings})

    def send(self, topic, *records, producer=None):
        """Each record is the arguments of `produce`."""
        producer, errors = self.producer() if producer is None else producer, []
        for record in records:
            producer.produce(topic, on_delivery=lambda error, _: errors.append(error), **record)
        if producer.flush(90) or any(errors):
            raise RuntimeError(f"Kafka did not take every record: {errors}")


class Connect(JavaServer):
    def __init__(self, broker, **settings):
        super().__init__("org.apache.kafka.connect.cli.ConnectStandalone", broker.port + 3)
        converter = "org.apache.kafka.connect.json.JsonConverter"
        settings |= {"bootstrap.servers": broker.address, "listeners": f"http://127.0.0.1:{self.port}", "plugin.discovery": "service_load"}
        settings |= {"key.converter": converter, "value.converter": converter, "value.converter.replace.null.with.default": "false"}
        self.configure(settings | {"offset.storage.file.filename": self.dir / "offsets"})

    def ask(self, method, path, body=None):
        url, data = f"http://127.0.0.1:{self.port}/{path}", body and json.dumps(body).encode()
        try:
            with urllib.request.urlopen(urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method), timeout=90) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def add(self, name, settings):
        until(lambda: self.ask("GET", "health")[0] == 200, 120, "Kafka Connect")
        status, said = self.ask("PUT", f"connectors/{name}/config", {name: str(value) for name, value in settings.items()})
        if status >= 300:
            raise RuntimeError(said)

    def stop(self, name):
        """Lets its one connector end and save its position. At SIGTERM, Connect now and then deadlocks with its web server."""
        assert self.ask("DELETE", f"connectors/{name}")[0] == 204
        self.kill()

    def capture(self, origin, prefix, settings=()):
        """Has Debezium write each table of a PostgreSQL to the topic PREFIX.SCHEMA.TABLE."""
        server = {"hostname": "127.0.0.1", "port": origin.port, "user": "silt", "dbname": "postgres"}
        own = {"connector.class": "io.debezium.connector.postgresql.PostgresConnector", "plugin.name": "pgoutput"}
        own |= {"topic.prefix": prefix, "slot.name": prefix, "publication.name": prefix}
        own |= {"skipped.operations": "none", "interval.handling.mode": "string"}
        self.add(prefix, own | {f"database.{name}": value for name, value in server.items()} | dict(settings))

    def capture_mariadb(self, port, password, prefix, settings=()):
        server = {"hostname": "127.0.0.1", "port": port, "user": "feeder", "password": password, "server.id": 77, "ssl.mode": "disable"}
        own = {"connector.class": "io.debezium.connector.mariadb.MariaDbConnector", "topic.prefix": prefix}
        own |= {"schema.history.internal": "io.debezium.relational.history.MemorySchemaHistory"}
        self.add(prefix, own | {f"database.{name}": value for name, value in server.items()} | dict(settings))
