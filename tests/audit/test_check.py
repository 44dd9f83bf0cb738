"""The checker passes a right history, and catches each violation that is planted in one."""

import unittest

import check
from history import Op, group
from workloads import bank, cells, feeds, heaps, kinds, lists, loads, merges, serials, shapes, swaps, temps, tiles, tokens
from workloads import versions, waiters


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
        self.assertEqual(broken(check.check_snapshots, lost, op("feed", 0, "refused", code="53000", message="")), set())
        busy = op("total", 0, "refused", code="53000", message="this node has more queries than it can answer in time")
        self.assertEqual(broken(check.check_snapshots, lost, busy), {"a snapshot lasts"})

    def test_errors(self):
        for code, promises in [("40001", set()), ("XX000", {"error codes"}), ("hung", {"no request waits forever"})]:
            self.assertEqual(broken(check.check_errors, op("cell", 0, "refused", code=code, message="")), promises)

    def test_a_record_without_last_reads(self):
        self.assertEqual(broken(check.check_ending, feed(0, 1)), {"recovery"})


class KeysSchemasAndLoads(unittest.TestCase):
    def expect(self, workload, cases):
        for promises, ops in cases:
            with self.subTest(ops=ops):
                self.assertEqual(broken(workload.check, *ops), promises)

    def test_heaps(self):
        def batch(start, outcome="ok", attempt=1):
            return op("batch", start, outcome, table="heap", batch=2, attempt=attempt)

        def read(start, *rows, part=None):
            return op("batch read", start, table="heap", part=part, rows=rows)

        whole = [2, 3, 1, 1, False]
        cases = [
            (set(), [batch(0, "unknown"), read(2), batch(4, attempt=2), read(6, whole), read(6, part=3)]),
            ({"lost or stale"}, [batch(0), read(2, part=2)]),
            ({"lost or stale"}, [batch(0, "unknown"), read(2, whole), read(4)]),
            ({"never written"}, [batch(0, "refused"), read(2, whole)]),
            ({"never written"}, [batch(4), read(2, whole)]),
            ({"exactly once"}, [batch(0), read(2, [2, 6, 1, 1, False])]),
            ({"exactly once"}, [batch(0), read(2, [2, 2, 1, 1, False])]),
            ({"exactly once"}, [batch(0), read(2, [2, 3, 1, 1, True])]),
            ({"exactly once"}, [batch(0), read(2, whole), batch(4, attempt=2), read(6, [2, 3, 2, 2, False])]),
            ({"row counts"}, [op("touch", 0, batch=2, count=1)]),
            ({"one version a key"}, [op("add key", 0, twins=[[0, 0]])]),
        ]
        self.expect(heaps, cases)

    def test_serials(self):
        def ticket(holder, id, stub, how="lone"):
            return op("ticket", 2, holder=holder, size=1, how=how, given=[[id, stub]])

        def read(*rows):
            return op("ticket read", 4, part=None, rows=rows)

        squat = op("squat", 0, holder=7, id=1, count=1)
        collision = op("ticket", 2, "refused", code="23505", holder=4, size=1, how="lone", given=[])
        cases = [
            (set(), [squat, collision, ticket(5, 2, 2), read([7, 1, 1], [5, 2, 2])]),
            ({"never given twice"}, [ticket(4, 1, 1, "rollback"), ticket(5, 1, 2)]),
            ({"never given twice"}, [ticket(4, 1, 1), ticket(5, 2, 1)]),
            ({"never given twice"}, [ticket(4, 1, 1), op("nextval", 0, value=1)]),
            ({"never given twice"}, [collision]),
            ({"lost or stale"}, [squat, ticket(4, 1, 2), read([4, 1, 2])]),
            ({"never written"}, [ticket(4, 1, 1, "rollback"), read([4, 1, 1])]),
        ]
        self.expect(serials, cases)

    def test_two_merges_that_both_insert(self):
        writes = [op("merge", 0, k=1, item="a", how="upsert", count=1)]
        writes += [op("merge in a block", 0, k=1, item="b", how="upsert", count=1)]
        for promises, items in [(set(), "b a"), ({"lost or stale"}, "a"), ({"lost or stale"}, "b")]:
            self.assertEqual(broken(merges.check, *writes, op("merge read", 2, k=1, rows=[[1, items]])), promises)

    def test_swaps(self):
        def history(*rows):
            return [op("swap", 0, n=1), op("swap read", 2, rows=rows)]

        cases = [
            (set(), history([1, 5 * swaps.ROWS])),
            ({"lost or stale"}, history([0, 5 * swaps.ROWS])),
            ({"atomic swaps"}, history([0, 3 * swaps.ROWS], [1, 2 * swaps.ROWS])),
            ({"atomic swaps"}, history([1, swaps.ROWS])),
        ]
        self.expect(swaps, cases)

    def test_temps(self):
        cases = [
            (set(), [op("temp", 0, owner="a", n=2, rows=[["a", 2, 2]]), op("temp", 0, owner="b", n=0, rows=[])]),
            ({"temporary tables"}, [op("temp", 0, owner="a", n=2, rows=[["a", 1, 2]])]),
            ({"temporary tables"}, [op("temp", 0, owner="a", n=2, rows=[["a", 2, 2], ["b", 1, 1]])]),
            ({"temporary tables"}, [op("temp read", 0, rows=[["a", 1]])]),
            ({"temporary tables"}, [op("temps left", 0, rows=[["pg_temp_1"]])]),
        ]
        self.expect(temps, cases)

    def test_loads(self):
        def read(twice=0, keys=loads.ROWS, loaded=loads.ROWS, misplaced=0, snapshots=1, raced=None):
            return op("load read", 6, table=1, part=None, summary=[twice, keys, loaded, misplaced, snapshots, raced])

        load, failed = op("load", 2, table=1), op("load", 2, "refused", table=1)
        early, late = op("race", 0, table=1, j=1), op("race", 4, table=1, j=1)
        cases = [
            (set(), [early, load, read(raced=[-1])]),
            (set(), [load, late, read(raced=[-1, loads.STRIDE])]),
            (set(), [failed, read(keys=0, loaded=0, snapshots=0)]),
            ({"lost or stale"}, [load, read(keys=0, loaded=0, snapshots=0)]),
            ({"lost or stale"}, [load, op("load read", 6, "refused", code="42P01", table=1, part=None)]),
            ({"lost or stale"}, [early, load, read()]),
            ({"never written"}, [failed, read()]),
            ({"one commit"}, [load, read(keys=9, loaded=9)]),
            ({"one commit"}, [load, read(snapshots=2)]),
            ({"one version a key"}, [load, read(twice=1)]),
            ({"one version a key"}, [load, read(misplaced=1)]),
            ({"real time"}, [load, late, read(raced=[-1])]),
            ({"real time"}, [early, load, read(raced=[-1, loads.STRIDE])]),
        ]
        self.expect(loads, cases)

    def test_kinds(self):
        def history(*rows):
            return [op("kind", 0, n=5), op("kind read", 2, rows=rows)]

        cases = [
            (set(), history([1, 5, repr(kinds.values(5))])),
            ({"values are kept"}, history([1, 5, repr(kinds.values(1))])),
            ({"lost or stale"}, history()),
        ]
        self.expect(kinds, cases)
