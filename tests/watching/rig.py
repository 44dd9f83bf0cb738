"""The clusters of tests/bugs, and a headless Chromium to look at them with."""

import base64
import contextlib
import json
import pathlib
import socket
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request

ROOT = pathlib.Path(__file__).resolve().parents[2]
sys.path.extend(map(str, ROOT.glob("tests/bugs/*/")))

from harness import SILT, Cluster, happens, outcome, until
from sources import Origin
from storage import ALLOW, Bucket

__all__ = ["ALLOW", "ROOT", "SILT", "Browser", "Bucket", "Cluster", "Origin", "call", "free_port", "happens", "outcome", "running", "until"]
PATIENCE_SECONDS = 120


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def running(line, port):
    with subprocess.Popen(line, stdout=subprocess.DEVNULL) as process:
        try:
            until(lambda: is_listening(port) or process.poll() is not None, 3 * PATIENCE_SECONDS, f"{line[0]} to listen")
            yield process
        finally:
            process.terminate()


def call(url, body=None, method=None):
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_SECONDS) as reply:
        return json.load(reply)


class Browser(contextlib.ExitStack):
    """It is driven by the WebDriver protocol. Elements are named by XPath."""

    def __enter__(self):
        port, profile = free_port(), self.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        self.enter_context(running(["chromedriver", f"--port={port}"], port))
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--window-size=1400,980", f"--user-data-dir={profile}"]
        flags += ["--no-proxy-server", "--host-resolver-rules=MAP other.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        wanted = {"goog:chromeOptions": {"args": flags}, "acceptInsecureCerts": True, "goog:loggingPrefs": {"browser": "SEVERE"}}
        self.url = f"http://127.0.0.1:{port}/session"
        self.url += "/" + self.send("", capabilities={"alwaysMatch": wanted})["sessionId"]
        self.callback(call, self.url, method="DELETE")
        return self

    def send(self, path, **body):
        return call(self.url + path, body)["value"]

    def open(self, url):
        self.send("/url", url=url)

    def script(self, script, *arguments):
        return self.send("/execute/sync", script=script, args=arguments)

    def act(self, path, action, **body):
        def attempt():
            try:
                [element] = self.send("/element", using="xpath", value=path).values()
                self.send(f"/element/{element}/{action}", **body)
            except urllib.error.HTTPError:  # It is not there yet, or has just been drawn again.
                return False
            return True

        until(attempt, PATIENCE_SECONDS, f"{path} to take a {action}")

    def click(self, path):
        self.act(path, "click")

    def fill(self, path, text):
        self.act(path, "clear")
        self.act(path, "value", text=text)

    def text(self, selector):
        return self.script("return [...document.querySelectorAll(arguments[0])].map(it => it.checkVisibility() ? it.innerText : '').join()", selector)

    def expect(self, selector, words):
        has_them = happens(lambda: words in self.text(selector), PATIENCE_SECONDS)
        assert has_them, f"{selector} lacks {words!r}, on a page that says: {self.text('body')}"

    def errors(self):
        return [entry["message"] for entry in self.send("/se/log", type="browser")]

    def save_picture(self, path):
        pathlib.Path(path).write_bytes(base64.b64decode(call(self.url + "/screenshot")["value"]))
