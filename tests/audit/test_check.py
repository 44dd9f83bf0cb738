"""The checker passes a right history, and catches each violation that is planted in one."""

import unittest

import check
from history import Op, group
from workloads import bank, cells, feeds, lists, shapes, tiles, tokens, versions, waiters


def op(kind, start, outcome="ok", **fields):
    return Op(
        **{"kind": kind, "start": start, "end": start + 1, "outcome": outcome, "code": None, "client": "c", **fields}
    )


def broken(checker, *ops):
    return {promise for promise, _, _ in checker(group(sorted(ops, key=lambda op: op.start), lambda op: op.kind))}


def model(n):
    model = feeds.Model(0)
    for _ in range(n):
        model.advance()
    return model


def feed(start, n, outcome="ok", attempt=1):
    return op("feed", start, outcome, feed=0, n=n, attempt=attempt, counts=model(n).counts)


def feed_read(start, n):
    read = op("feed read", start, feeds=[0], key=None, mixed=True)
    read.rows = model(n).answer(read)
    return read


def receipts(start, n, *retried):
    return op("receipts", start, heads=[[0, n]], retried=retried, sources=[["feed0", n]])


class Feeds(unittest.TestCase):
    def expect(self, promises, *ops):
        self.assertEqual(broken(feeds.check, feed(0, 1), feed(2, 2), *ops), promises)

    def test_an_unknown_write_may_land_or_not(self):
        self.expect(set(), feed(4, 3, "unknown"), feed_read(6, 2), feed_read(8, 3), receipts(10, 3))

    def test_a_lost_write(self):
        self.expect({"lost or stale"}, feed_read(4, 1))

    def test_time_running_backwards(self):
        self.expect({"real time"}, feed(4, 3, "unknown"), feed_read(6, 3), feed_read(8, 2))

    def test_a_refused_write_that_is_seen(self):
        self.expect({"never written"}, feed(4, 3, "refused"), feed_read(6, 3))
        self.expect({"nothing written"}, feed(4, 3, "refused"), feed(6, 3, attempt=2), receipts(8, 3))

    def test_a_resend_that_has_an_effect(self):
        self.expect({"nothing written"}, receipts(4, 2, [0, 1, -1]))

    def test_a_skipped_sequence(self):
        self.expect({"sequences"}, op("skip", 4))

    def test_tables_from_two_snapshots(self):
        read = feed_read(4, 2)
        read.rows[-1] = feed_read(4, 1).rows[-1]
        self.expect({"one snapshot"}, read)

    def test_a_row_too_many(self):
        read = feed_read(4, 2)
        read.rows[-1][2] += 1
        self.expect({"one snapshot"}, read)
        read.rows.append(read.rows[0])
        self.expect({"one version a key"}, read)

    def test_a_wrong_count(self):
        write = feed(4, 3)
        write.counts = [99]
        self.expect({"row counts"}, write, receipts(6, 3))

    def test_a_snapshot_that_moves(self):
        self.expect({"repeatable read"}, op("read again", 6, first=vars(feed_read(0, 1)), rows=feed_read(6, 2).rows))


class Others(unittest.TestCase):
    def test_lists(self):
        def append(start, item, outcome="ok", how="upsert", count=1):
            return op("append", start, outcome, k=1, item=item, how=how, count=count)

        def read(start, items):
            return op("list read", start, k=1, rows=[[1, items]])

        for promises, ops in [
            (set(), [append(2, "b"), append(2, "c"), read(4, "a c b")]),
            ({"lost or stale"}, [append(2, "b"), read(4, "a")]),
            ({"lost update"}, [append(2, "b"), append(2, "c"), read(2, "a b"), read(4, "a c b")]),
            ({"real time"}, [append(2, "b"), read(4, "b a")]),
            ({"nothing written"}, [append(2, "b", "refused"), read(4, "a b")]),
            ({"nothing written"}, [read(4, "a a")]),
            ({"never written"}, [append(6, "b"), read(4, "a b")]),
            ({"row counts"}, [append(2, "b", how="update", count=0), read(4, "a")]),
            ({"row counts"}, [append(2, "b", how="claim"), read(4, "a b")]),
        ]:
            found = broken(lists.check, append(0, "a"), *ops)
            self.assertTrue(promises <= found and bool(found) == bool(promises), (promises, found))

    def test_a_partial_upsert_that_undoes_another(self):
        writes = [op("cell", 0, column=column, keys=[1], n=5) for column in (0, 1)]
        self.assertEqual(broken(cells.check, *writes, op("cell read", 2, rows=[[1, 5, 5, None]])), set())
        self.assertEqual(broken(cells.check, *writes, op("cell read", 2, rows=[[1, 5, None, None]])), {"lost or stale"})

    def test_versions(self):
        for promises, sent, rows in [
            (set(), [5, 4], []),
            ({"versions"}, [5, 4], [[1, 4, 4]]),
            ({"versions"}, [6, 5], []),
            ({"versions"}, [6, 4], [[1, 4, 4]]),
            ({"never written"}, [4], [[1, 6, 6]]),
        ]:
            write = op("version", 0, changes=[[1, v] for v in sent])
            self.assertEqual(broken(versions.check, write, op("version read", 2, rows=rows)), promises)

    def test_half_a_transfer(self):
        self.assertEqual(broken(bank.check, op("total", 0, rows=[[bank.ACCOUNTS, 0]])), set())
        self.assertEqual(broken(bank.check, op("total", 0, rows=[[bank.ACCOUNTS, 3]])), {"one snapshot"})

    def test_a_dropped_column_that_comes_back(self):
        write, read = op("shape", 0, n=8), op("shape read", 2, columns=["k", "x"], rows=shapes.rows(8))
        self.assertEqual(broken(shapes.check, write, read), set())
        read.rows[0][1] = 1
        self.assertEqual(broken(shapes.check, write, read), {"schema changes"})

    def test_a_wrong_tile_or_returned_row(self):
        model = tiles.Model()
        model.advance()
        write = op("tile", 0, n=1, attempt=1, returned=[None])
        read = op("tile read", 2, n=1, shape=1, x=2, extreme=True)
        read.rows = model.answer(read)
        self.assertEqual(broken(tiles.check, write, read), set())
        read.rows[0][3] += 1
        write.returned = [[[1, 1]]]
        self.assertEqual(broken(tiles.check, write, read), {"reuse", "returning"})

    def test_tokens(self):
        def move(start, n):
            return op("move", start, tokens=[0], count=1, rows=[[0, n]])

        for promises, history in [
            (set(), [move(0, 2), move(0.5, 1)]),
            ({"lost update"}, [move(0, 1), move(0.5, 1)]),
            ({"lost or stale"}, [move(0, 1), op("token read", 2, rows=[[t, 0] for t in range(tokens.TOKENS)])]),
            ({"never written"}, [move(0, 2)]),
            ({"one version a key"}, [op("token read", 0, rows=[[0, 0]])]),
            ({"rows are checked again"}, [op("move", 0, tokens=[0], count=0, rows=None)]),
        ]:
            self.assertEqual(broken(tokens.check, *history), promises)

    def test_waiters(self):
        def read(lowest, highest, rows=waiters.ROWS):
            return op("hasty read", 2, rows=[[waiters.ROWS, rows, lowest, highest]])

        for promises, answer in [
            (set(), read(1, 1)),
            ({"lost or stale"}, read(0, 0)),
            ({"one snapshot"}, read(0, 1)),
            ({"one snapshot"}, read(1, 1, waiters.ROWS + 1)),
        ]:
            self.assertEqual(broken(waiters.check, op("raise", 0, round=1), answer), promises)

    def test_only_a_hasty_read_may_time_out(self):
        for kind, promises in [("hasty read", set()), ("patient read", {"error codes"})]:
            self.assertEqual(broken(check.check_errors, op(kind, 0, "refused", code="57014", message="")), promises)

    def test_a_lone_statement_that_fails_in_calm(self):
        self.assertTrue(broken(check.check_calm, op("move", 0, "refused", code="40001", message="")))

    def test_a_lost_snapshot(self):
        lost = op("read again", 0, "refused", code="40001", message="the snapshot is too old")
        self.assertEqual(broken(check.check_snapshots, lost), {"a snapshot lasts"})
        self.assertEqual(broken(check.check_snapshots, lost, op("feed", 0, "refused", code="53000")), set())

    def test_errors(self):
        for code, promises in [("40001", set()), ("XX000", {"error codes"}), ("hung", {"no request waits forever"})]:
            self.assertEqual(broken(check.check_errors, op("cell", 0, "refused", code=code, message="")), promises)

    def test_a_record_without_last_reads(self):
        self.assertEqual(broken(check.check_ending, feed(0, 1)), {"recovery"})
