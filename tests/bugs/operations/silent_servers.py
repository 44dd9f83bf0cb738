"""A command whose query node loses power, and so closes no connection."""

import subprocess
import time

import network
from harness import SILT, case, happens, until

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000000) n WHERE md5(n::text) = ''"


def interrupt_a_command(loses_power):
    with network.Cluster(queries=1) as cluster:
        node = cluster.of("query")[0]
        command = subprocess.Popen([SILT, "sql", "--url", f"postgresql://silt@{node.ip}:5432", ENDLESS])
        until(lambda: network.ask(node.ip, "SELECT 1 FROM silt.sessions WHERE state = 'active' AND query LIKE 'SELECT count%'"))
        time.sleep(1)  # The request must have been acknowledged, or sending it again would end the connection.
        if loses_power:
            node.machine.switch_off()
        node.kill()
        if loses_power:
            node.machine.switch_on()
        assert happens(lambda: command.poll() is not None, 90), "the command still waits, 90 s after the machine came back"


@case
def a_command_ends_when_its_node_loses_power():
    """A-509"""
    interrupt_a_command(True)


@case
def a_command_ends_when_its_node_loses_power_control():
    interrupt_a_command(False)
