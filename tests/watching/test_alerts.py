"""A real Prometheus watches a real cluster. Each alert is quiet, fires when its fault is caused, and ends when that is mended."""

import contextlib
import json
import pathlib
import re
import tempfile
import unittest
import urllib.parse

import yaml

from rig import ROOT, Cluster, Origin, call, free_port, happens, outcome, running, until

EXAMPLES = ROOT / "examples/monitoring"
# Only the times are shortened: these thresholds, in seconds, and each rule's `for`.
SHORTER = {"SiltCheckpointStalled": 15, "SiltSourceLagging": 10, "SiltBackupOld": 25}


class Alerts(unittest.TestCase):
    def start(self, *options):
        self.cluster = self.enterContext(Cluster(*options))
        self.admin = self.enterContext(self.cluster.connect())
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        rules, config = (yaml.safe_load((EXAMPLES / name).read_text()) for name in ("alerts.yml", "prometheus.yml"))
        for rule in rules["groups"][0]["rules"]:
            self.assertTrue(rule["annotations"]["action"])
            rule["for"] = "1s"
            if rule["alert"] in SHORTER:
                rule["expr"] = re.sub(r"\d+$", str(SHORTER[rule["alert"]]), rule["expr"])
        config["global"] = {"scrape_interval": "2s", "evaluation_interval": "1s"}
        config["scrape_configs"][0]["static_configs"] = [{"targets": [node["http"] for node in self.cluster.nodes()]}]
        (self.folder / "alerts.yml").write_text(yaml.safe_dump(rules))
        (self.folder / "prometheus.yml").write_text(yaml.safe_dump(config))
        self.port = free_port()
        flags = [f"--config.file={self.folder}/prometheus.yml", f"--storage.tsdb.path={self.folder}/data", "--log.level=error"]
        self.enterContext(running(["prometheus", f"--web.listen-address=127.0.0.1:{self.port}", *flags], self.port))
        until(lambda: len(self.ask("count_over_time(silt_up[1m]) > 2")) == 7, 120, "some scrapes of each node")

    def ask(self, query):
        with contextlib.suppress(OSError):  # It refuses while it starts.
            return call(f"http://127.0.0.1:{self.port}/api/v1/query?{urllib.parse.urlencode({'query': query})}")["data"]["result"]
        return []

    def expect(self, names, are_firing):
        def is_so():
            alerts = call(f"http://127.0.0.1:{self.port}/api/v1/alerts")["data"]["alerts"]
            firing = {alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"}
            return all((name in firing) == are_firing for name in names)

        self.assertTrue(happens(is_so, 180), f"{names} should {'fire' if are_firing else 'be quiet'}")

    @contextlib.contextmanager
    def causing(self, *names, mend):
        self.expect(names, are_firing=False)
        yield
        self.expect(names, are_firing=True)
        mend()
        self.expect(names, are_firing=False)

    def test_missing_nodes_a_stalled_checkpoint_and_a_full_delta(self):
        self.start("--store", "emulator", "--calm", "--delta-budget", "64MB", "--set", "fold.checkpoint_interval=1s")
        cluster, admin = self.cluster, self.admin
        admin.execute("CREATE TABLE t (k SERIAL PRIMARY KEY, v TEXT)")
        with self.causing("SiltCheckpointStalled", mend=cluster.store_faults):
            cluster.store_faults(outage=True)
            admin.execute("INSERT INTO t (v) VALUES ('')")
        with self.causing("SiltDeltaFull", mend=lambda: admin.execute("ALTER SYSTEM SET folding = on")):
            admin.execute("ALTER SYSTEM SET folding = off")
            more = "INSERT INTO t (v) SELECT repeat(md5(random()::text), 100) FROM generate_series(1, 500)"
            until(lambda: outcome(admin, more) == "53000", 180, "writes to be refused")
        with self.causing("SiltVoterMissing", "SiltReplicaMissing", "SiltNodeUnreachable", mend=cluster.up):
            cluster.kill(cluster.leader(), cluster.nodes("delta")[0])

    def test_a_source_an_old_backup_and_each_panel_of_the_dashboard(self):
        origin = self.enterContext(Origin())
        self.start()
        admin = self.admin

        def back_up():
            self.cluster.silt("backup", "--to", self.folder / "backup")

        with origin.owner() as owner:
            owner.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1)")
        admin.execute("CREATE USER ann; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann")
        admin.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        with self.cluster.connect(1, "ann") as ann:
            until(lambda: outcome(ann, "SELECT v FROM t") == [(1,)], 120, "ann to read the source's table")
        with self.causing("SiltSourceLagging", mend=lambda: origin.restart("fast")):
            origin.stop()
        with self.causing("SiltSourceFailed", mend=lambda: admin.execute("DROP SOURCE s")):
            origin.ask("ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t VALUES (1, 2)")

        self.expect(["SiltBackupOld"], are_firing=True)
        back_up()
        with self.causing("SiltBackupOld", mend=back_up):
            outcome(admin, "nonsense")
        for panel in json.loads((EXAMPLES / "grafana.json").read_text())["panels"]:
            for target in panel["targets"]:
                self.assertTrue(self.ask(target["expr"].replace("$job", "silt").replace("$__rate_interval", "10m")), target)
