"""A sound Parquet file is loaded, however its writer has divided it."""

import io

import pyarrow as pa
import pyarrow.parquet as pq

from harness import Cluster, case, outcome
from operator_cases import SMALL
from storage import ALLOW, Bucket


@case
def a_parquet_file_of_many_row_groups_is_loaded():
    """OS-8"""
    pq.write_table(pa.table({"k": range(33_000)}), body := io.BytesIO(), row_group_size=1)
    with Bucket() as bucket, Cluster(*SMALL, *ALLOW) as cluster:
        bucket.put("in.parquet", body.getvalue())
        db = cluster.connect()
        db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY)")
        got = outcome(db, "COPY t FROM 's3://data/in.parquet' (FORMAT parquet)")
        assert got == "COPY 33000", f"a sound file of 33,000 row groups gets {got}"
