//! Writes a gap's answer into the rows that are stored.
//!
//! A scan finds the keys whose rows seem to differ from it. Each piece of those is read again and written, and its commit fails if the
//! follower has changed one meanwhile. The follower gives the answer to whatever it writes, so the fill is done once a whole scan
//! finds nothing to change. Nothing else is remembered: after a crash it starts over, and finds what is left.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use futures::{FutureExt, TryStreamExt};
use silt_core::access::RoleId;
use silt_core::catalog::{ShardRewrite, Table, TaskClaim};
use silt_core::marks::{ColumnGap, Fill, GapState, HoldReason};
use silt_core::{ColumnId, ColumnType, Datum, Error, Result, TableId, Value, row};
use silt_log::ddl::{MarksChange, Premise, own_column};
use silt_log::{Alteration, CommitDelay, Ddl};
use silt_sql::types::TimeZone;
use silt_txn::overlay::RowsByKey;
use silt_txn::resources::Resources;
use silt_txn::table_write::{ConflictRepair, ReadBasis, TableWrite, keys_of};
use silt_txn::values::rows::RowWriter;
use silt_txn::values::{assign, syntax};
use silt_txn::workspace::Workspace;
use silt_txn::{Transaction, checks};

use super::writing::{mark_of, set_answer};
use super::{has_mark_among, number};
use crate::node::AlterTable;
use crate::run::{RESEND_PAUSE, SourceRun, is_lasting, table_in};
use crate::shards::{self, binary};

const PIECE_ROWS: usize = 2048;
const PIECE_BYTES: usize = 2 << 20;
const PIECES_AT_ONCE: usize = 4;
const TRIES_OF_A_PIECE: u32 = 12;
const CONFLICT_PAUSE: Duration = Duration::from_millis(5);

fn and(left: Expr, right: Expr) -> Expr {
    binary(left, BinaryOperator::And, right)
}

fn as_text(value: Expr) -> Expr {
    let data_type = ast::DataType::Text;
    Expr::Cast { kind: ast::CastKind::Cast, expr: value.into(), data_type, array: false, format: None }
}

/// It includes the rows that are under the shard's alias.
fn within(table: &Table, shard: Option<&str>, filter: Expr) -> Expr {
    let Some(shard) = shard else { return filter };
    let alias = shards::is_of_shard(table, &format!("{}{shard}", ShardRewrite::ALIAS_PREFIX));
    and(Expr::Nested(binary(shards::is_of_shard(table, shard), BinaryOperator::Or, alias).into()), filter)
}

fn is_lacking(table: &Table, gap: &ColumnGap) -> Expr {
    let mut marked = gap.marks.as_ref().map_or(Expr::value(ast::Value::Boolean(true)), |it| has_mark_among(table, it));
    if let (HoldReason::Unsent, Some(column), Some(mark)) =
        (gap.reason, table.schema.column(gap.column), table.schema.mark_column())
    {
        let is_marked = binary(syntax::field("shared", mark), BinaryOperator::NotEq, number(0));
        let is_null = Expr::IsNull(syntax::field("shared", column).into());
        marked = and(marked, Expr::Nested(binary(is_marked, BinaryOperator::Or, is_null).into()));
    }
    within(table, gap.shard.as_deref(), marked)
}

pub(crate) async fn has_lacking_rows(workspace: &mut Workspace, table: &Arc<Table>, gap: &ColumnGap) -> Result<bool> {
    shards::has_any(workspace, table, is_lacking(table, gap)).await
}

/// Texts are compared, since some types have no equality, and others have equal values that print differently.
fn may_differ(table: &Table, column: ColumnId, fill: &Fill) -> Result<Expr> {
    let column = table.schema.column(column).ok_or_else(altered)?;
    let own = syntax::field("shared", column);
    let (own, wanted) = match fill {
        Fill::Value(_, Value::Null) => return Ok(Expr::IsNotNull(own.into())),
        Fill::Value(ty, Value::Int(int)) if assign::is_integer(*ty) && assign::is_integer(column.ty) => {
            (own, number(int))
        }
        Fill::Value(ty, value) => {
            let (zone, mut scratch) = (TimeZone::utc(), Vec::new());
            let Ok(Datum::Bytes(text)) = assign::value(*ty, value.as_datum(), ColumnType::Text, &zone, &mut scratch)
            else {
                return Ok(Expr::value(ast::Value::Boolean(true)));
            };
            (as_text(own), Expr::value(ast::Value::SingleQuotedString(String::from_utf8_lossy(text).into_owned())))
        }
        Fill::Column(name) => {
            (as_text(own), as_text(syntax::field("shared", own_column(&table.name, &table.schema, name)?)))
        }
    };
    Ok(Expr::Nested(Expr::IsDistinctFrom(own.into(), wanted.into()).into()))
}

fn altered() -> Error {
    Error::retry("the table was altered while a column was being filled")
}

/// A change to one column of some stored rows.
#[derive(Clone, Copy)]
enum ColumnRewrite<'a> {
    Fill(&'a ColumnGap, &'a Fill),
    /// Gives all of a shard's rows mark 0.
    ClearMarks(&'a str),
}

impl ColumnRewrite<'_> {
    /// The column's index. Fails if the rewrite is no longer wanted.
    fn column(self, table: &Table) -> Result<usize> {
        let schema = &table.schema;
        let id = match self {
            Self::Fill(gap, _) => schema.gaps().contains(gap).then_some(gap.column),
            Self::ClearMarks(_) => schema.mark_column().map(|column| column.id),
        };
        id.and_then(|id| schema.index_of(id)).ok_or_else(altered)
    }

    fn filter(self, table: &Table) -> Result<Expr> {
        let column = &table.schema.columns[self.column(table)?];
        Ok(match self {
            Self::Fill(gap, fill) => and(is_lacking(table, gap), may_differ(table, gap.column, fill)?),
            Self::ClearMarks(shard) => {
                within(table, Some(shard), binary(syntax::field("shared", column), BinaryOperator::NotEq, number(0)))
            }
        })
    }

    fn apply(self, rows: &mut RowWriter, column: usize, stored: &[Datum<'_>]) -> Result<()> {
        match self {
            Self::Fill(gap, fill) if gap.is_in_row(mark_of(stored), stored[column]) => {
                return set_answer(rows, column, fill, Some(stored));
            }
            Self::Fill(..) => {}
            Self::ClearMarks(_) => rows.set(column, Datum::Int(0)),
        }
        Ok(())
    }
}

/// Whoever fills a table: a run of its source, or if it has none, the statement itself.
pub struct GapKeeper {
    resources: Arc<Resources>,
    claim: Option<TaskClaim>,
    alter_table: AlterTable,
}

impl GapKeeper {
    pub fn of_statement(workspace: &Workspace, alter_table: AlterTable) -> Self {
        Self { resources: workspace.resources().clone(), claim: None, alter_table }
    }

    pub(super) fn of_run(run: &SourceRun) -> Self {
        let resources = run.node.manager.resources().clone();
        Self { resources, claim: Some(run.claim), alter_table: run.node.rules.alter_table }
    }

    async fn begin(&self) -> Result<Transaction> {
        let mut transaction = Transaction::new(self.resources.clone(), RoleId::ADMIN, CommitDelay::Off);
        let workspace = transaction.workspace();
        workspace.claim = self.claim;
        workspace.begin_statement(&[], &Arc::default());
        workspace.fresh_catalog().await?;
        Ok(transaction)
    }

    /// These changes are right whatever other shards do meanwhile, and no view notices them.
    pub(super) async fn commit(&self, changes: impl IntoIterator<Item = (TableId, MarksChange)>) -> Result<()> {
        let mut transaction = self.begin().await?;
        let workspace = transaction.workspace();
        for (table, change) in Vec::from_iter(changes) {
            let name = table_in(workspace, table).await?.name.clone();
            let identity = Premise::identity(&*workspace.catalog().await?, &name);
            workspace.rely_on([identity]);
            let alterations = vec![Alteration::Marks(change)];
            workspace.push_ddl_without_premises(Ddl::AlterTable { name, if_exists: false, alterations }).await?;
        }
        transaction.commit().await
    }

    /// To the tables' views, this adds the columns.
    pub async fn show(&self, columns: Vec<(TableId, ColumnId)>) -> Result<()> {
        let mut transaction = self.begin().await?;
        for (table, column) in columns {
            let table = table_in(transaction.workspace(), table).await?;
            if table.schema.is_unshown(column) {
                let (name, alterations) =
                    (table.name.clone(), vec![Alteration::Marks(MarksChange::SetShown(column, true))]);
                (self.alter_table)(&mut transaction, Ddl::AlterTable { name, if_exists: false, alterations }).await?;
            }
        }
        transaction.commit().await
    }

    pub(super) async fn has_lacking_rows(&self, table: TableId, gap: &ColumnGap) -> Result<bool> {
        let mut search = self.begin().await?;
        let table = table_in(search.workspace(), table).await?;
        has_lacking_rows(search.workspace(), &table, gap).await
    }

    /// Takes a gap that is `Filling` to `Filled`, or to `Failed` if a row cannot have the answer.
    pub async fn fill(&self, table: TableId, gap: &ColumnGap) -> Result<()> {
        let GapState::Filling(fill) = &gap.state else { return Ok(()) };
        let state = match self.rewrite(table, ColumnRewrite::Fill(gap, fill)).await {
            Ok(()) => GapState::Filled(fill.clone()),
            Err(error) if is_lasting(&error) => GapState::Failed(error.message),
            Err(error) => return Err(error),
        };
        self.commit([(table, MarksChange::Advance(gap.clone(), state))]).await
    }

    /// An earlier source of the shard's name has left marks whose meaning is lost.
    pub(super) async fn clear_marks(&self, table: TableId, shard: &str) -> Result<()> {
        self.rewrite(table, ColumnRewrite::ClearMarks(shard)).await
    }

    async fn rewrite(&self, table: TableId, rewrite: ColumnRewrite<'_>) -> Result<()> {
        loop {
            let has_progressed = AtomicBool::new(false);
            let outcome = self.scan_once(table, rewrite, &has_progressed).boxed().await;
            // A long scan loses its snapshot as the delta fills. The next one finds only what is left.
            if !has_progressed.into_inner() || outcome.as_ref().is_err_and(is_lasting) {
                return outcome;
            }
        }
    }

    async fn scan_once(&self, table: TableId, rewrite: ColumnRewrite<'_>, has_progressed: &AtomicBool) -> Result<()> {
        let mut search = self.begin().await?;
        let workspace = search.workspace();
        let table = &table_in(workspace, table).await?;
        // The rows that are being moved from an alias may have been read before they were filled.
        if let ColumnRewrite::Fill(gap, _) = rewrite
            && (workspace.catalog().await?.sources.rewrites(table.id))
                .any(|it| it.shows_alias() && gap.shard.as_ref() == Some(&it.shard))
        {
            return Err(altered());
        }
        let key = table.schema.key.iter().filter_map(|&id| table.schema.column(id));
        let key = key.map(|column| syntax::field("shared", column)).collect();
        let found = shards::search(workspace, table, key, rewrite.filter(table)?).await.map_err(Error::retry)?;
        let rewrite_all = |batch: RecordBatch| async move {
            let keys = self.encode_keys(table, &batch)?;
            let (mut left, mut tries) = (&keys[..], 0);
            while !left.is_empty() {
                let piece = &left[..left.len().min(PIECE_ROWS >> (tries / 2))];
                match self.commit_piece(table.id, rewrite, piece, has_progressed).boxed().await {
                    Ok(done) => (left, tries) = (&left[done..], 0),
                    Err(error) if is_lasting(&error) || tries == TRIES_OF_A_PIECE => return Err(error),
                    Err(_) => {
                        tokio::time::sleep(RESEND_PAUSE.min(CONFLICT_PAUSE * (1 << tries))).await;
                        tries += 1;
                    }
                }
            }
            Ok(())
        };
        // Only a row that refuses its value makes a fill fail.
        found.map_err(Error::retry).try_for_each_concurrent(PIECES_AT_ONCE, rewrite_all).await
    }

    fn encode_keys(&self, table: &Arc<Table>, batch: &RecordBatch) -> Result<Vec<Bytes>> {
        let key = Vec::from_iter(table.schema.key.iter().filter_map(|&id| table.schema.index_of(id)));
        let mut rows = RowWriter::new(table, &key, &TimeZone::utc(), &self.resources.settings);
        let outputs = assign::outputs(batch, &TimeZone::utc())?;
        for row in 0..batch.num_rows() {
            key.iter().zip(&outputs).try_for_each(|(&column, output)| rows.set_output(column, output, row))?;
            rows.delete()?;
        }
        keys_of(&rows.take_batch())
    }

    /// Returns how many of the keys it has dealt with.
    async fn commit_piece(
        &self,
        table: TableId,
        rewrite: ColumnRewrite<'_>,
        keys: &[Bytes],
        has_progressed: &AtomicBool,
    ) -> Result<usize> {
        let mut transaction = self.begin().await?;
        let workspace = transaction.workspace();
        let (table, snapshot) = (table_in(workspace, table).await?, workspace.snapshot().await?);
        let column = rewrite.column(&table)?;
        workspace.rely_on([Premise::definition(snapshot.catalog(), &table.name)]);
        let all = Vec::from_iter(0..table.schema.columns.len());
        let mut rows = RowWriter::new(&table, &all, &TimeZone::utc(), &self.resources.settings);
        let mut stored_rows = RowsByKey::new(0, &table, &snapshot, keys);
        let (mut done, mut bytes, mut has_lost_a_row) = (0, 0, false);
        while done < keys.len() && bytes < PIECE_BYTES {
            done += 1;
            // It may have moved to another key, where only the next scan finds it.
            let Some(encoded) = stored_rows.next(workspace.overlay()).await?.row else {
                has_lost_a_row = true;
                continue;
            };
            let mut stored = Vec::new();
            row::decode(&table.schema, &encoded, &mut stored)?;
            stored.iter().enumerate().for_each(|(column, &value)| rows.set(column, value));
            rewrite.apply(&mut rows, column, &stored)?;
            if is_identical(rows.value(column), stored[column]) {
                rows.skip();
            } else {
                bytes += encoded.len() + rows.value(column).length_bytes();
                rows.upsert()?;
            }
        }
        if bytes > 0 {
            let mut write = TableWrite::new(&table, Some(ReadBasis::new(&snapshot, ConflictRepair::Verify)));
            workspace.keep(&mut write, rows.take_batch()).await?;
            checks::push(workspace, write).await?;
            transaction.commit().await?;
        }
        has_progressed.fetch_or(bytes > 0 || has_lost_a_row, Ordering::Relaxed);
        Ok(done)
    }
}

fn is_identical(one: Datum<'_>, other: Datum<'_>) -> bool {
    let [one, other] = [one, other].map(|value| {
        let mut encoded = Vec::new();
        row::encode([value].into_iter(), &mut encoded);
        encoded
    });
    one == other
}
