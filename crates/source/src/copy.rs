//! The first copy. It reads every table in the snapshot at which a new slot begins, and commits them all at once.

use postgres_protocol::escape::escape_identifier;
use silt_core::catalog::FirstCopy;
use silt_core::{Error, Result};
use silt_log::Ddl;
use silt_log::ddl::SourceDdl;

use crate::changes::MirrorWrite;
use crate::connection::parse_position;
use crate::inspect::{publication_version, quoted_name};
use crate::run::{SourceRun, cannot_follow};

pub(crate) async fn copy(run: &mut SourceRun) -> Result<FirstCopy> {
    let (known, slot) = (run.source.origin.clone(), run.own_slot());
    let origin = &mut run.connect().await?;
    run.clear_earlier_runs(origin, "").await?;
    // Publishing a table that has lost its key would make its own updates fail.
    run.check_tables(origin).await?;
    let names = Vec::from_iter(known.tables.iter().map(|table| format!("ONLY {}", quoted_name(table)))).join(", ");
    if publication_version(origin, &known.publication).await?.is_none() {
        origin.execute(&format!("CREATE PUBLICATION {} FOR TABLE {names}", known.publication)).await?;
    }
    let version = publication_version(origin, &known.publication).await?;
    let publication_version = version.ok_or_else(|| cannot_follow("its publication has been dropped"))?;

    origin.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let [_, position] =
        origin.query_one(&format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput USE_SNAPSHOT")).await?;
    origin.execute(&format!("LOCK TABLE {names} IN ACCESS SHARE MODE")).await?;
    run.check_tables(origin).await?;
    // A table that was rewritten between the snapshot and the lock would read as empty.
    let oids = Vec::from_iter(known.tables.iter().map(|table| table.oid.to_string())).join(", ");
    let sql =
        format!("SELECT relname FROM pg_class WHERE oid IN ({oids}) AND relfilenode <> pg_relation_filenode(oid)");
    if let Some([name]) = origin.query(&sql).await?.pop() {
        return Err(Error::retry(format!("table \"{name}\" was rewritten as the copy began")));
    }

    let mut transaction = run.begin();
    let workspace = transaction.workspace();
    for (table, id) in known.tables.iter().zip(&run.source.tables) {
        let catalog = workspace.catalog().await?;
        let mirror = catalog.tables.get(id).ok_or_else(|| Error::retry("the source has been dropped"))?;
        let columns = Vec::from_iter(table.columns.iter().map(|column| escape_identifier(&column.name)));
        let copy_rows = async {
            let mut out = MirrorWrite::new(workspace, mirror);
            origin.start(&format!("SELECT {} FROM ONLY {}", columns.join(", "), quoted_name(table))).await?;
            while let Some(mut row) = origin.next_row().await? {
                (0..columns.len()).try_for_each(|column| out.set(column, row.value()?.as_deref()))?;
                out.upsert(workspace).await?;
            }
            out.finish(workspace).await
        };
        copy_rows.await.map_err(|error| error.context(format!("copying {}", quoted_name(table))))?;
    }
    origin.execute("COMMIT").await?;
    let copy = FirstCopy { slot, publication_version };
    workspace.push_ddl(Ddl::Source(SourceDdl::Copied { task: run.claim.task, copy: copy.clone() })).await?;
    run.commit(transaction, parse_position(&position)?).await?;
    run.source.error = None;
    Ok(copy)
}
