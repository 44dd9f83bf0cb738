//! `silt sql` and `silt load`, as a user runs them.

use std::io::Write;
use std::sync::Arc;

use datafusion::arrow::array::{Decimal128Array, ListArray, TimestampMillisecondArray, UInt64Array};
use datafusion::arrow::datatypes::Int32Type;

use crate::bucket::{Bucket, parquet};
use crate::harness::{Cluster, rows};

#[tokio::test]
async fn silt_sql_prints_results_and_fails_with_the_servers_error() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let sql = "CREATE TABLE t (k INT PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'a,b'), (22, NULL); \
               SELECT * FROM t ORDER BY k";
    assert_eq!(
        cluster.silt(&["sql", sql]).await,
        "ok\nok, 2 rows\n k  | name\n----+------\n 1  | a,b\n 22 |\n(2 rows)\n"
    );
    assert_eq!(
        cluster.silt(&["sql", "--csv", "SELECT *, '' AS e FROM t ORDER BY k"]).await,
        "k,name,e\n1,\"a,b\",\"\"\n22,,\"\"\n"
    );
    let failed = cluster.try_silt(&["sql", "SELECT 1 / 0"]).await;
    assert!(!failed.status.success() && String::from_utf8_lossy(&failed.stderr).contains("(22012)"));
}

#[tokio::test(flavor = "multi_thread")]
async fn silt_load_makes_a_table_from_a_file_or_an_object_of_each_format() {
    let (bucket, cluster) = Bucket::with_cluster(&[]).await;
    let client = cluster.client(0).await;
    let columnar = parquet([
        ("id", Arc::new(UInt64Array::from(vec![1, u64::MAX, 1]))),
        (
            "Price",
            Arc::new(Decimal128Array::from(vec![Some(1), None, Some(250)]).with_precision_and_scale(9, 2).unwrap()),
        ),
        ("at", Arc::new(TimestampMillisecondArray::from(vec![0, 0, 1500]).with_timezone("+02:00"))),
        ("tags", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([None, None, Some([Some(1), None])]))),
    ]);
    let files = [
        (
            "parquet",
            columnar,
            ["1|2.50|1970-01-01 00:00:01.5+00|{1,NULL}", "18446744073709551615|NULL|1970-01-01 00:00:00+00|NULL"],
        ),
        (
            "csv",
            "id,Zip,day\n1,1,2027-01-01\n2,007,\n1,\"a\"\"b\",2027-01-04\n".into(),
            ["1|a\"b|2027-01-04", "2|007|NULL"],
        ),
        (
            "json",
            r#"{"id": 1} {"id": 2, "x": 1.5} {"o": {"a": 1}, "id": 1}"#.into(),
            [r#"1|NULL|{"a": 1}"#, "2|1.5|NULL"],
        ),
    ];
    let zipped = files[1..].iter().map(|(format, bytes, expected)| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(bytes).unwrap();
        (format!("{format}.gz"), encoder.finish().unwrap(), *expected)
    });
    let plain = files.iter().map(|(format, bytes, expected)| (format.to_string(), bytes.clone(), *expected));
    for (format, bytes, expected) in plain.chain(zipped) {
        let path = cluster.dir.join(format!("file.{format}"));
        std::fs::write(&path, &bytes).unwrap();
        bucket.put(&format!("data/file.{format}"), bytes).await;
        for (place, source) in
            [("local", path.display().to_string()), ("remote", format!("s3://silt/data/file.{format}"))]
        {
            let table = format!("{place}_{}", format.replace('.', "_"));
            for options in [&["--create", "--key=id"][..], &[]] {
                let printed = cluster.silt(&[&["load", &table, &source], options].concat()).await;
                assert!(printed.contains(&format!("Loaded 3 rows into {table}")), "{printed}");
                assert_eq!(rows(&client, &format!("SELECT * FROM {table} ORDER BY id")).await, expected, "{table}");
            }
        }
    }

    // The files of a folder are one transaction, and a header may name the columns in any order.
    let folder = cluster.dir.join("folder");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("a.csv"), "Zip,ID\nx,3\n").unwrap();
    std::fs::write(folder.join("b.csv"), "id\nfour\n").unwrap();
    let failed = cluster.try_silt(&["load", "local_csv", folder.to_str().unwrap()]).await;
    assert!(String::from_utf8_lossy(&failed.stderr).contains("b.csv: local_csv.id, row 1: "), "{failed:?}");
    assert_eq!(rows(&client, "SELECT count(*) FROM local_csv").await, ["2"]);
}
