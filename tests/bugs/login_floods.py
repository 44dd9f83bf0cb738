"""Connections that never log in, beside a client that is slow to (A-205)."""

import contextlib
import socket
import struct

from harness import Cluster, case

STARTUP = b"\0\3\0\0user\0silt\0database\0silt\0\0"
# For each port: a first message, and how the answer to it begins.
EXCHANGES = {
    "sql": (struct.pack("!I", len(STARTUP) + 4) + STARTUP, b"R"),
    "console": (b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n", b"H"),
}


def assert_outlasts_a_flood(port_name, flood_from):
    """The flood comes between the client's connection and its first message."""
    with Cluster("--query-nodes", 1, "--set", "postgres.max_connections=16") as cluster, contextlib.ExitStack() as sockets:
        host, port = cluster.nodes("query")[0][port_name].split(":")

        def connect(source):
            return sockets.enter_context(socket.create_connection((host, int(port)), 60, (source, 0)))

        ours = connect("127.0.0.1")
        strangers = [connect(flood_from) for _ in range(100)]
        assert strangers[40].recv(1) == b""
        message, answer = EXCHANGES[port_name]
        is_answered = False
        with contextlib.suppress(ConnectionError):
            ours.sendall(message)
            is_answered = ours.recv(1) == answer
        assert is_answered, "the client's connection was closed"


@case
def a_flood_from_elsewhere_does_not_cut_a_login_short():
    assert_outlasts_a_flood("sql", "127.0.0.2")


@case
def a_flood_from_elsewhere_does_not_cut_a_visit_to_the_console_short():
    assert_outlasts_a_flood("console", "127.0.0.2")


@case
def a_flood_from_the_clients_own_address_does_not_cut_its_login_short():
    assert_outlasts_a_flood("sql", "127.0.0.1")
