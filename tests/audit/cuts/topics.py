"""A source follows a real Kafka, which every node can reach whatever else is cut. So a node that has been replaced goes on reading."""

import time

import history
from kafka import Broker
from source_kafka import UNAVAILABLE, change, create

TOPIC, HOT = "db.public.mirror", 12


class Topic:
    def __init__(self):
        self.broker = broker = Broker()
        settings = broker.settings.read_text().replace(f"PLAINTEXT://{broker.address}", f"PLAINTEXT://:{broker.port}")
        broker.address = f"10.77.0.1:{broker.port}"
        broker.settings.write_text(f"{settings}advertised.listeners=PLAINTEXT://{broker.address}\n")
        broker.start()
        broker.create(TOPIC, partitions=3)
        self.producer, self.rows, self.n = broker.producer(), {}, 0
        self.tables = f"CREATE TABLE mirror (id INT PRIMARY KEY, n INT, note TEXT); {create(broker.address, repr(TOPIC))}"

    def produce(self, client):
        """Each round raises the hot keys without their notes, adds a key, and may delete an older one."""
        self.n = n = self.n + 1
        ids, gone = [*range(HOT), HOT + n], HOT + client.rng.randrange(3 * n)
        records = [change(id, "u", n, n=n, note=UNAVAILABLE) if id in self.rows else change(id, "c", n, n=n, note=f"of {id}") for id in ids]
        self.rows |= dict.fromkeys(ids, n)
        records += [change(gone, "d", n)] * bool(self.rows.pop(gone, None))
        with client.operation("produce", n=n) as op:
            self.broker.send(TOPIC, *records, producer=self.producer)
        op.outcome = "unknown"  # It may reach Silt at any later time.

    def repeat_old_changes(self):
        """The mirror then looks as if its source had gone back: a hot key falls, and a deleted one returns."""
        gone = next(id for id in range(HOT + 1, HOT + self.n) if id not in self.rows)
        for _ in range(500):
            self.broker.send(TOPIC, *(change(id, "c", self.n, n=1, note=f"of {id}") for id in (0, gone)), producer=self.producer)
            time.sleep(0.01)

    def read(self, client):
        with client.operation("mirror read") as op:
            op.rows = {int(id): int(n) for id, n in client.session.run(f"SELECT id, n FROM mirror WHERE id < {HOT} AND note = 'of ' || id")}

    def differences(self, rows):
        return sorted({tuple(row) for row in rows} ^ {(str(id), str(n), f"of {id}") for id, n in self.rows.items()})[:6]

    def check(self, ops):
        for id in range(HOT):
            reads = [(op, op.rows.get(id, 0)) for op in history.ok(ops["mirror read"])]
            for _, what, op in history.rising(f"key {id}", [(op, op.n) for op in ops["produce"]], reads):
                yield "P126", f"{what}: {op}"
