"""Probes of files as other programs save them, from a disk and from a bucket."""

import gzip
import os
import subprocess
import tempfile
from pathlib import Path

import boto3

from cluster import create_bucket

from .common import answer, expect, probe

CLEAN = "k,x,note\n1,1.50,é\n2,2,b\n"
ROWS = "[(1, '1.50', 'é'), (2, '2', 'b')]"
SAME = {
    "clean": {"a.csv": CLEAN.encode()},
    "marked": {"a.csv": CLEAN.replace("\n", "\r\n").encode("utf-8-sig")},
    "wide": {"a.csv": CLEAN.replace(",", "\t").encode("utf-16")},
    "announced": {"a.csv": ("sep=;\n" + CLEAN.replace(",", ";") + "\n\n").encode()},
    "spaced": {"a.csv": CLEAN.replace(",", ", ").encode()},
    "reordered": {"a.csv": "NOTE,k,x\né,1,1.50\n".encode(), "b.csv.gz": gzip.compress(b"x,note,k\n2,b,2")},
    "partitioned": {"note=%C3%A9/a.csv": b"k,x\n1,1.50\n2,0\n", "note=b/a.csv": b"k,x\n2,0\n", "z/a.csv": b"k,x,note\n2,2,b\n"},
    "littered": {"a.csv": CLEAN.encode(), "_SUCCESS": b"", "_temporary/a.csv": b"k\n3\n", ".a.csv.crc": b"\xff"},
    "lines": {"a.json": '{"k": 1, "x": 1.50, "note": "é"}\n{"k": 2, "x": 2, "note": "b"}\n'.encode("utf-8-sig")},
    "array": {"a.json": '[\n{"k": 1, "x": 1.50, "note": "é"},\n{"k": 2, "x": 2, "note": "b"}]'.encode()},
}
# Each must leave no row, and its message must have these words.
REFUSED = {
    "latin": ({"a.csv": CLEAN.encode("cp1252")}, "encoding"),
    "cut": ({"a.csv.gz": gzip.compress(CLEAN.encode())[:-12]}, "a.csv.gz"),
    "unclosed": ({"a.json": b'[{"k": 1},\n{"k": 2}'}, "a.json"),
    "open_quote": ({"a.csv": b'k,x,note\n1,1,"a\n2,2,b\n'}, "a.csv"),
    "stranger": ({"a.csv": b"k,x,other\n1,1,a\n"}, "other"),
    "doubtful": ({"a.csv": CLEAN.encode(), "_2026.csv": CLEAN.encode()}, "_2026.csv"),
    "lake": ({"a.csv": CLEAN.encode(), "_delta_log/0.json": b"{}"}, "Delta"),
    "rounded": ({"a.csv": b"k,x,note\n1.25,1,a\n"}, "1.25"),
    "negative": ({"a.csv": b"k,x,note\n1,1,a\n2,-1,a\n"}, "check"),
}


@probe("--allow-location", "s3://audit")
def a_saved_file_loads_as_a_clean_one_or_is_refused(cluster):
    url, db, wrong = cluster.status()["emulator"]["url"], cluster.connect(), []
    create_bucket(url, "audit")
    s3 = boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id="silt", aws_secret_access_key="silt")
    keys = {"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt", "AWS_REGION": "us-east-1"}
    db.execute("CREATE TABLE t (k NUMERIC(5, 0) PRIMARY KEY, x NUMERIC CHECK (x >= 0), note TEXT)")
    for name, (files, words) in ({name: (files, None) for name, files in SAME.items()} | REFUSED).items():
        with tempfile.TemporaryDirectory() as folder:
            for path, body in files.items():
                Path(folder, path).parent.mkdir(exist_ok=True)
                Path(folder, path).write_bytes(body)
                s3.put_object(Bucket="audit", Key=f"{name}/{path}", Body=body)
            for place in [folder, f"s3://audit/{name}/"]:
                db.execute("TRUNCATE t")
                line = [cluster.binary, "load", "--dir", cluster.folder, "--format", "json" if "a.json" in files else "csv", "t", place]
                done = subprocess.run(line, env=os.environ | keys, capture_output=True, text=True, timeout=120, check=False)
                rows = answer(db, "SELECT k::int, x::text, note FROM t ORDER BY k")
                if (rows, bool(done.returncode)) != ("[]" if words else ROWS, bool(words)) or (words or "") not in done.stderr:
                    wrong.append(f"{name}, from {place}: {rows} {done.stderr}")
    assert not wrong, "\n".join(wrong)
    expect(answer(db, "COPY t FROM 's3://audit/reordered/' (FORMAT csv, HEADER)"), "!22P04")
