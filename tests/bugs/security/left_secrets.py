"""An erased row does not stay in the store, and a password does not go to whoever asks."""

import itertools
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from disks import HURRIED
from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL, run
from source_mysql import URL
from sources import PASSWORD


@case
def an_erased_row_leaves_a_pack_in_which_another_table_is_damaged():
    """KN-17"""
    secret, other = "zq7Xw9Kp3Lm0Ty5", "Hj4Nb8Vc2Rt6Yu"
    with Cluster(*SMALL, "--set", HURRIED) as cluster:

        def holders():
            found = subprocess.run(["grep", "-rlsF", secret, f"{cluster.dir}/store"], capture_output=True, text=True, check=False)
            return list(map(Path, found.stdout.split()))

        db = cluster.connect()
        run(db, "CREATE TABLE a (k TEXT PRIMARY KEY)", "CREATE TABLE t (k TEXT PRIMARY KEY, v INT)")
        with db.transaction():
            db.execute("INSERT INTO a VALUES (%s)", [other])
            db.execute("INSERT INTO t VALUES (%s, 1)", [secret])
        run(db, "CREATE SNAPSHOT s", "DROP SNAPSHOT s")
        cluster.kill(*cluster.nodes("delta"))
        for pack in until(holders):
            pack.write_bytes(pack.read_bytes().replace(other.encode(), other.lower().encode()))
        cluster.up()
        run(db, "DELETE FROM t WHERE v = 1", "VACUUM FULL t")
        is_gone = happens(lambda: db.execute("INSERT INTO t VALUES ('b', 2)") and not holders(), 30)
        assert is_gone, f"another table is damaged, and the erased row stays in {[path.suffix for path in holders()]}"


@case
def mysqls_password_goes_only_over_tls():
    """KN-14. A mock asks for the whole password as MySQL does, with no TLS and a key of its own.

    Loopback is trusted, so the mock has another address, which exists only in the case's own namespace.
    """
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    key, nonce = rsa.generate_private_key(65537, 2048), b"12345678901234567890"
    pem = key.public_key().public_bytes(serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo)

    def serve(listener):
        with listener.accept()[0] as peer, peer.makefile("rb") as reader:

            def exchange(sequence, body):
                peer.sendall(len(body).to_bytes(3, "little") + bytes([sequence]) + body)
                return reader.read(int.from_bytes(reader.read(4)[:3], "little"))

            exchange(0, b"\x0a9.0.0\0" + bytes(4) + nonce[:8] + bytes(19) + nonce[8:] + b"\0")
            if exchange(2, b"\x01\x04") == b"\x02" and (sealed := exchange(4, b"\x01" + pem)):
                masked = key.decrypt(sealed, padding.OAEP(padding.MGF1(hashes.SHA1()), hashes.SHA1(), None))
                return bytes(a ^ b for a, b in zip(masked, itertools.cycle(nonce)))

    with Cluster(*SMALL) as cluster, socket.create_server(("192.0.2.1", 3306)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(30)
        heard = pool.submit(serve, listener)
        outcome(cluster.connect(), f"CREATE SOURCE s FROM MYSQL '{URL.replace('127.0.0.1', '192.0.2.1')}?sslmode=disable' FOR ALL TABLES")
        is_kept = isinstance(heard.exception(), TimeoutError) or heard.result() != PASSWORD.encode() + b"\0"
        assert is_kept, "with no TLS, whoever answers gets the password"
