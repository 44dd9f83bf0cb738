"""The client tells a machine that has vanished from a node that does not answer."""

import ctypes
import json
import socket
import struct
import tempfile
import threading
import time
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import client

SO_ATTACH_FILTER = 26
AUTHENTICATED_AND_READY = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I"


def greet(listener, accepted):
    """Lets one client in, and never reads from it again."""
    connection, _ = listener.accept()
    accepted.append(connection)
    # Requests for encryption are eight bytes long.
    while len(connection.recv(1024)) == 8:
        connection.sendall(b"N")
    connection.sendall(AUTHENTICATED_AND_READY)


def drop_every_packet(connection):
    """With this filter the kernel acknowledges nothing, as if the machine were gone."""
    accept_no_bytes = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(accept_no_bytes)))


def code_of(request_bytes, vanishes, patience_s):
    with socket.create_server(("127.0.0.1", 0)) as listener, tempfile.TemporaryDirectory() as folder:
        accepted = []
        threading.Thread(target=greet, args=(listener, accepted), daemon=True).start()
        nodes = [f"127.0.0.1:{listener.getsockname()[1]}"]
        one = client.Client("c", SimpleNamespace(seed=0, record=Path(folder), nodes=nodes), time.monotonic())
        with one.file, mock.patch.multiple(client, PATIENCE_S=patience_s, VANISHED_AFTER_S=1):
            with one.operation("read"):
                if vanishes:
                    drop_every_packet(accepted[0])
                one.run("x" * request_bytes)
        accepted[0].close()
        return json.loads((Path(folder) / "c.jsonl").read_text())["code"]


class Silence(unittest.TestCase):
    def test_a_machine_that_vanishes_breaks_the_connection(self):
        self.assertEqual(code_of(10, vanishes=True, patience_s=30), "broken")

    def test_a_node_that_does_not_answer_has_hung(self):
        self.assertEqual(code_of(10, vanishes=False, patience_s=4), "hung")

    def test_so_has_one_that_stops_reading_a_large_request(self):
        self.assertEqual(code_of(50 << 20, vanishes=False, patience_s=6), "hung")
