"""What CREATE SOURCE meets as it gets into Kafka."""

import subprocess
import tempfile

from confluent_kafka.admin import NewTopic

from harness import SILT, Cluster, case
from kafka import Broker
from source_kafka import TABLE, create
from sources import refusal


@case
def a_source_is_made_though_its_topics_are_new():
    with Broker() as broker, Cluster() as cluster:
        client = cluster.connect()
        for name in "a", "b", "c":
            # The broker takes a while to become the leader of so many.
            broker.manage("create_topics", NewTopic(name, 100, 1))
            said = refusal(client, create(broker.address, f"'{name}'", name))
            assert not said, said


@case
def a_plain_password_goes_only_to_a_verified_broker():
    with tempfile.TemporaryDirectory() as certs:
        subprocess.run([SILT, "certs", "--dir", certs], check=True, capture_output=True)
        with Broker(certs=certs, password="secret") as broker, Cluster() as cluster:
            client, url = cluster.connect(), f"kafka://plain:secret@{broker.secure}?sasl_mechanism=PLAIN"
            broker.create("db.public.t")
            client.execute(TABLE)
            for options in "", "&sslmode=require":
                said = refusal(client, create(url + options))
                assert "sslrootcert" in (said or ""), f"with {options!r}, the password was sent: {said}"
            client.execute(create(f"{url}&sslmode=verify-full&sslrootcert={certs}/ca.crt"))
