# G-61: A table of MySQL whose key is no integer is copied from its start after any fault

**Found by** the model that fixed C-26. **It is fixed for ordinary keys, and open for three rare kinds.**

**How it showed.** A copy of 2,500 rows with a `VARCHAR` key stopped at the last, and was resumed. It read them all again. No answer was wrong.

**Cause.** [A copy goes on](../resuming-a-copy.md) from the ranges that it has read, and only a key that begins with an integer is divided into ranges.

**Fix.** A range is read in [its key's order](../../crates/source/src/mysql/key_order.rs). After each batch, the last key is spelled as a condition that all later rows meet, and the next try adds that to its queries.
Only the server compares keys. That also mends a key such as `(tenant, id)`, whose first column has too few values to be divided.

| option | verdict |
|---|---|
| Find bounds first, by `LIMIT 1 OFFSET n` | The server reads the table twice. And every copy, not only an interrupted one, would rely on comparisons that agree with the index. |
| Divide by a hash of the key | Each range is a scan of the whole table. |
| **Note the last key** | Chosen. |

Two guesses were wrong:

- *A comparison agrees with its index.* Some 170 awkward texts, each in turn the bound, were tried as `CHAR` and `VARCHAR` under 89 collations of MariaDB 10.11 and 127 of MySQL 9.6.
  MariaDB lost rows for `CHAR` under 14 `nopad` collations, since its index pads and its comparisons do not. Nothing else did. Such a column now gives no order.
- *An index can be read backwards.* MySQL sorted instead, for a range of a `DESC` key. So the order is the index's own, and the case checks that the server sorts nothing.

**What is left.** A key gives no order from its first column that is such a `CHAR`, a float, a `YEAR(2)`, or a prefix as in `PRIMARY KEY (url(200))`. If that is the first of all, the table is still read again.
For a prefix, `ORDER BY` would make the server sort the whole table, and without it no order is promised. A key that begins with a descending integer has only its ranges. So has [a partitioned table](a-800-the-order-of-partitions.md).

**Cost.** The catalog has one key of each table that is being copied, in a new member of data version 17. A copy that goes on scans up to its place again if the key begins with an `ENUM`, a `SET` or a `BIT`. Speed was not measured.

**Tests.** `a_copy_from_mysql_goes_on_within_a_table_whose_key_is_text`, and `resumed_keys.py`, which cuts every reply short for up to 18 tables while their rows change. The case with a prefix is expected to fail.

| run | result |
|---|---|
| `resumed_keys.py`, 56 seeds on MariaDB and 8 on MySQL | Every mirror ended equal, but for one run in which all connections to MariaDB were closed from some moment on. Its log was not kept, and other servers shared its temporary folder. That seed then held, as did 48 more with folders of their own. |
| Five copies of 90 MB in several ranges, whole and as shards, on both servers, with cuts, a killed node and a writer that moves keys | Each ended equal. |
| The random test with a third of the reads cut, 60 rounds of seed 19531 | 6 copies went on, and 6,975 reads were right. |
