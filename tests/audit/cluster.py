"""A cluster on this machine, driven only by the documented commands."""

import json
import os
import signal
import subprocess
import time
import urllib.request

import boto3

from client import connect


def until(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"it did not happen in {seconds} s"
        time.sleep(0.2)


def http(url, body=None):
    request = (
        urllib.request.Request(url)
        if body is None
        else urllib.request.Request(url, json.dumps(body).encode(), method="PUT")
    )
    return urllib.request.urlopen(request, timeout=10).read().decode()


def create_bucket(emulator_url, name):
    keys = {"aws_access_key_id": "silt", "aws_secret_access_key": "silt"}
    boto3.client("s3", "us-east-1", endpoint_url=emulator_url, **keys).create_bucket(Bucket=name)


class Cluster:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder

    def silt(self, command, *arguments):
        line = [self.binary, command, "--dir", self.folder, *map(str, arguments)]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, timeout=180).stdout

    def status(self):
        return json.loads(self.silt("status", "--json"))

    def nodes(self, role=None):
        return [node for node in self.status()["nodes"] if role in (None, node["role"])]

    def connect(self, i=0):
        return connect(self.nodes("query")[i]["sql"])

    def kill(self, *nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        names = {node["name"] for node in nodes}
        until(lambda: all(node["state"] == "down" for node in self.nodes() if node["name"] in names))

    def settle(self):
        until(lambda: all(node["state"] == "up" for node in self.nodes()), 120)

    def store_faults(self, **faults):
        http(self.status()["emulator"]["url"] + "/_emulator/faults", faults)
