"""Sends prepared statements as a driver sends a batch: each is parsed once for its connection, and one `Sync` ends them all."""

import struct

from network import message


def bind(name, values):
    texts = [None if value is None else str(value).encode() for value in values]
    body = b"".join(struct.pack("!i", -1) if text is None else struct.pack("!i", len(text)) + text for text in texts)
    return message(b"B", b"\0" + name + b"\0" + struct.pack("!hh", 0, len(values)) + body + b"\0\0") + message(b"E", b"\0" * 5)


def prepare(session, sql):
    names = vars(session).setdefault("prepared", {})
    if sql not in names:
        name = f"s{len(names)}".encode()
        session.exchange(message(b"P", name + b"\0" + sql.encode() + b"\0" * 3) + message(b"S"))
        names[sql] = name
    return names[sql]


def encode(session, calls):
    """The request for `session.exchange`. A call is a statement and its values."""
    return b"".join(bind(prepare(session, sql), values) for sql, values in calls) + message(b"S")


def send(session, calls):
    return session.exchange(encode(session, calls))
