"""Makes once, for a long run, what each case would otherwise make as its servers start.

It works beside the first cases. A part appears under its name only when it is whole, and a case does without one that is not there.

- `postgres-N` is a folder as `initdb` leaves it. A case's Nth PostgreSQL is a copy of it, so no two of a case have one system identifier.
- `kafka.jsa` is Java's archive of the classes that a broker and Kafka Connect load. It halves the time of their start.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import Postgres

BLANK_POSTGRESES = 3


def make_blank_postgreses(folder: Path) -> None:
    for number in range(BLANK_POSTGRESES):
        blank = Postgres()
        blank.initialise()
        os.rename(blank.dir, folder / f"postgres-{number}")


def make_class_archive(folder: Path) -> None:
    from kafka import JARS, Broker, Connect
    from sources import Origin

    os.environ["JAVA_TOOL_OPTIONS"] = f"-XX:DumpLoadedClassList={folder}/loaded-%p"
    with Origin() as origin, Broker() as broker, Connect(broker) as connect:
        origin.owner().execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        broker.create("topic")
        connect.capture(origin, "db")
    del os.environ["JAVA_TOOL_OPTIONS"]
    # The servers were killed, so a list's last line may be cut short.
    lines = (line.partition(" id: ")[0] for path in folder.glob("loaded-*") for line in path.read_text().split("\n")[:-1])
    (folder / "classes").write_text("".join(f"{line}\n" for line in dict.fromkeys(lines)))
    dump = ["java", "-Xshare:dump", "-XX:SharedClassListFile=classes", "-XX:SharedArchiveFile=archive", "-cp", str(JARS)]
    subprocess.run(dump, cwd=folder, check=True, capture_output=True)
    os.rename(folder / "archive", folder / "kafka.jsa")


def main() -> None:
    make_blank_postgreses(Path.cwd())
    if "kafka" in sys.argv[1:]:
        make_class_archive(Path.cwd())
