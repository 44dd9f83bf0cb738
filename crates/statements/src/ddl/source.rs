//! `CREATE SOURCE`, `ALTER SOURCE` and `DROP SOURCE`.

use silt_core::catalog::{
    Catalog, DatabaseSource, MirrorState, MirroredTable, SkippedRecords, SourceKind, SourceOptions, TopicAnswer,
};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, RelationName, Result};
use silt_log::Ddl;
use silt_log::ddl::{SourceAlteration, SourceDdl, SourceEvent};
use silt_source::{NewSource, OriginName, add_table, add_topics, create_source, reconnect, table_of_topic};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax::refuse;
use silt_txn::workspace::Workspace;

use super::Defined;
use super::fill::{self, FillRequest};
use super::tokens::Tokens;

pub(super) enum SourceRequest {
    Create { new: NewSource, schema: Option<String> },
    Alter { name: String, action: SourceAction },
    Drop { name: String, if_exists: bool, force: bool },
}

/// Tables have the names that they have in PostgreSQL.
pub(super) enum SourceAction {
    Pause,
    Resume,
    AddTable(WrittenName),
    DropTable(WrittenName),
    Recopy(WrittenName),
    Connect(String),
    AddTopic(String),
    Skip(WrittenName, SkippedRecords),
    Fill(FillRequest),
    FillAsTold(bool),
    Answer(WrittenName, String),
}

pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<SourceRequest>> {
    let request = if tokens.eat("create source") {
        parse_create(tokens)?
    } else if tokens.eat("alter source") {
        SourceRequest::Alter { name: tokens.name()?, action: parse_action(tokens)? }
    } else if tokens.eat("drop source") {
        SourceRequest::Drop { if_exists: tokens.eat("if exists"), name: tokens.name()?, force: tokens.eat("force") }
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

fn origin_name(written: WrittenName) -> OriginName {
    [written.schema.unwrap_or_default(), written.name]
}

fn parse_create(tokens: &mut Tokens) -> Result<SourceRequest> {
    let name = tokens.name()?;
    let mut kinds = [SourceKind::Postgres, SourceKind::Mysql, SourceKind::Kafka].into_iter();
    let kind = kinds.find(|kind| tokens.eat(&format!("from {}", kind.name())));
    let kind = kind.ok_or_else(|| tokens.expected("FROM POSTGRES, FROM MYSQL or FROM KAFKA"))?;
    let mut new = NewSource {
        name,
        url: tokens.string()?,
        kind,
        tables: Vec::new(),
        topics: Vec::new(),
        options: SourceOptions::default(),
    };
    if kind == SourceKind::Kafka {
        tokens.expect("topics (")?;
        new.topics = tokens.list(Tokens::string)?;
        tokens.expect(") format debezium")?;
    } else if tokens.eat("for all tables") {
        new.options.is_all_tables = true;
    } else {
        tokens.expect("for tables (")?;
        new.tables = tokens.list(|tokens| tokens.relation().map(origin_name))?;
        tokens.expect(")")?;
    }
    let mut schema = None;
    if tokens.eat("with (") {
        tokens.list(|tokens| {
            if tokens.eat("schema =") {
                schema = Some(tokens.string()?);
            } else if tokens.eat("shard_column =") {
                new.options.shard_column = Some(tokens.string()?);
                refuse(new.options.shard_column.as_deref() == Some(""), "a shard_column with no name")?;
            } else if kind == SourceKind::Kafka && tokens.eat("new_columns =") {
                new.options.fills_as_told = parse_new_columns(tokens)?;
            } else if kind == SourceKind::Kafka {
                new.options.has_binary_decimals = Some(parse_decimal_mode(tokens)?);
            } else if tokens.eat("unlimited_wal = true") {
                new.options.allows_unlimited_wal = true;
            } else if !tokens.eat("unlimited_wal = false") {
                return Err(tokens.expected("schema = '…', shard_column = '…' or unlimited_wal = true"));
            }
            Ok(())
        })?;
        tokens.expect(")")?;
    }
    Ok(SourceRequest::Create { new, schema })
}

/// Returns whether it is `as_told`.
fn parse_new_columns(tokens: &mut Tokens) -> Result<bool> {
    match &*tokens.string()? {
        "as_told" => Ok(true),
        "held" => Ok(false),
        _ => Err(Error::invalid(SqlState::INVALID_PARAMETER, "new_columns must be 'held' or 'as_told'")),
    }
}

/// Returns whether it is Debezium's `precise`.
fn parse_decimal_mode(tokens: &mut Tokens) -> Result<bool> {
    let wrong = tokens.expected(
        "schema = '…', shard_column = '…', new_columns = '…', or decimal_handling_mode = 'precise' or 'string'",
    );
    match tokens.eat("decimal_handling_mode =").then(|| tokens.string()).transpose()?.as_deref() {
        Some("precise") => Ok(true),
        Some("string") => Ok(false),
        _ => Err(wrong),
    }
}

fn parse_skipped(tokens: &mut Tokens) -> Result<SkippedRecords> {
    tokens.expect("partition")?;
    let partition = tokens.number()?;
    tokens.expect("offset")?;
    let first = tokens.number()?;
    let last = if tokens.eat("to") { tokens.number()? } else { first };
    if last < first || last == i64::MAX {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, "that is not a range of offsets"));
    }
    Ok(SkippedRecords { partition, first, last })
}

fn parse_action(tokens: &mut Tokens) -> Result<SourceAction> {
    Ok(if tokens.eat("pause") {
        SourceAction::Pause
    } else if tokens.eat("resume table") {
        let table = tokens.relation()?;
        tokens.expect("with")?;
        SourceAction::Answer(table, tokens.name()?)
    } else if tokens.eat("resume") {
        SourceAction::Resume
    } else if tokens.eat("add table") {
        SourceAction::AddTable(tokens.relation()?)
    } else if tokens.eat("drop table") {
        SourceAction::DropTable(tokens.relation()?)
    } else if tokens.eat("recopy table") {
        SourceAction::Recopy(tokens.relation()?)
    } else if tokens.eat("connection") {
        SourceAction::Connect(tokens.string()?)
    } else if tokens.eat("add topic") {
        SourceAction::AddTopic(tokens.string()?)
    } else if tokens.eat("skip table") {
        SourceAction::Skip(tokens.relation()?, parse_skipped(tokens)?)
    } else if tokens.eat("fill") {
        let (table, column) = tokens.column()?;
        SourceAction::Fill(fill::parse_rest(tokens, table, column)?)
    } else if tokens.eat("set") {
        tokens.expect("( new_columns =")?;
        let is_as_told = parse_new_columns(tokens)?;
        tokens.expect(")").map(|()| SourceAction::FillAsTold(is_as_told))?
    } else {
        return Err(tokens.expected(
            "PAUSE, RESUME, ADD TABLE, ADD TOPIC, DROP TABLE, RECOPY TABLE, SKIP TABLE, FILL, SET or CONNECTION",
        ));
    })
}

pub(super) async fn perform(workspace: &mut Workspace, request: SourceRequest, bindings: &Bindings) -> Result<Defined> {
    let (catalog, role) = (workspace.fresh_catalog().await?, workspace.role());
    SourceDdl::authorize(&catalog, role)?;
    match request {
        SourceRequest::Create { mut new, schema } => {
            let written = WrittenName { schema, name: new.name.clone() };
            let place = bindings.settings.search_path.place(&catalog, role, &written)?;
            refuse(place.is_temporary(), "a source of temporary tables")?;
            new.options.schema = place.schema().to_owned();
            Ok(Defined::noting("CREATE SOURCE", Box::pin(create_source(workspace, new)).await?))
        }
        SourceRequest::Alter { name, action } => {
            // One that is being dropped may need its password again.
            let source = SourceDdl::find(&catalog, &name, matches!(action, SourceAction::Connect(_)))?;
            Ok(Defined::noting("ALTER SOURCE", Box::pin(alter(workspace, &catalog, source, action, bindings)).await?))
        }
        SourceRequest::Drop { name, if_exists, force } => {
            let notice = match SourceDdl::named(&catalog, &name, force).last() {
                None => Some(format!("source \"{name}\" does not exist, skipping")),
                Some(source) if source.kind() == SourceKind::Postgres && (force || source.epoch != catalog.epoch) => {
                    Some(left_behind(source))
                }
                Some(source) => source.tables.iter().find_map(|table| unfinished_copy(&catalog, source, table)),
            };
            for source in SourceDdl::named(&catalog, &name, false) {
                adopt_parts(workspace, &catalog, source).await?;
            }
            workspace.push_ddl(Ddl::Source(SourceDdl::Drop { name, if_exists, force })).await?;
            Ok(Defined::noting("DROP SOURCE", notice))
        }
    }
}

/// A table that no source feeds can hide nothing, so a source that leaves one stays until that has been removed.
async fn adopt_parts(workspace: &mut Workspace, catalog: &Catalog, source: &DatabaseSource) -> Result<()> {
    if catalog.sources.has_unowned_parts(source) {
        workspace.push_ddl(Ddl::Source(SourceDdl::Note(source.task, SourceEvent::PartsAdopted))).await?;
    }
    Ok(())
}

fn unfinished_copy(catalog: &Catalog, source: &DatabaseSource, table: &MirroredTable) -> Option<String> {
    let name = &catalog.tables[&table.mirror].name;
    if source.rewrite_of(table.mirror).is_some_and(|it| it.is_in_pieces()) {
        return Some(format!("it was copying {name}, and lets go of that table once it has cleared up"));
    }
    (table.state == MirrorState::Uncopied).then(|| format!("its first copy was not in, so {name} has none of its rows"))
}

fn left_behind(source: &DatabaseSource) -> String {
    format!("PostgreSQL still has the publication {} and any slot whose name begins so", source.publication)
}

/// Returns a notice.
async fn alter(
    workspace: &mut Workspace,
    catalog: &Catalog,
    source: &DatabaseSource,
    action: SourceAction,
    bindings: &Bindings,
) -> Result<Option<String>> {
    let is_kafka = source.kind() == SourceKind::Kafka;
    let awaited = |table: &WrittenName| source.awaited_topics.iter().find(|topic| table_of_topic(topic) == table.name);
    let alteration = match action {
        SourceAction::AddTopic(_) | SourceAction::Skip(..) if !is_kafka => {
            return Err(Error::unsupported("ADD TOPIC and SKIP TABLE are only for a source from Kafka"));
        }
        SourceAction::Fill(_) | SourceAction::FillAsTold(_) if !is_kafka => {
            return Err(Error::unsupported("FILL and new_columns are only for a source from Kafka"));
        }
        SourceAction::Fill(request) => {
            let mirror = mirror_of(catalog, source, &request.table)?;
            return Box::pin(fill::fill_source(workspace, source, &mirror, request, bindings)).await;
        }
        SourceAction::FillAsTold(is_on) => SourceAlteration::FillAsTold(is_on),
        SourceAction::AddTopic(topic) => return add_topics(workspace, &source.name, vec![topic]).await,
        SourceAction::Skip(table, records) => SourceAlteration::Skip(mirror_of(catalog, source, &table)?, records),
        SourceAction::DropTable(table) if let Some(topic) = awaited(&table) => {
            SourceAlteration::AwaitTopic { topic: topic.clone(), is_awaited: false }
        }
        SourceAction::AddTable(table) => return add_table(workspace, source, origin_name(table)).await,
        SourceAction::Pause => SourceAlteration::Pause,
        SourceAction::Answer(table, word) => {
            let mut offered = source.question().into_iter().flat_map(|question| question.answers());
            let answer = offered.find(|answer| answer.word().eq_ignore_ascii_case(&word));
            // `RESUME` never takes this one, and the log tells which it does.
            SourceAlteration::Answer(mirror_of(catalog, source, &table)?, *answer.unwrap_or(&TopicAnswer::Recopy))
        }
        SourceAction::Resume => SourceAlteration::Resume,
        SourceAction::DropTable(table) => SourceAlteration::DropTable(mirror_of(catalog, source, &table)?),
        SourceAction::Recopy(table) => SourceAlteration::Recopy(mirror_of(catalog, source, &table)?),
        SourceAction::Connect(url) => SourceAlteration::Connect(reconnect(workspace, source, &url).await?),
    };
    let notice = match &alteration {
        SourceAlteration::Connect(server)
            if source.kind() != SourceKind::Postgres && server.identity != source.server.identity =>
        {
            Some("that is another server, so every table will be copied again".into())
        }
        SourceAlteration::Resume if source.kind() == SourceKind::Postgres && source.epoch != catalog.epoch => {
            Some(left_behind(source))
        }
        SourceAlteration::DropTable(mirror) => {
            let table = source.tables.iter().find(|table| catalog.tables[&table.mirror].name == *mirror);
            adopt_parts(workspace, catalog, source).await?;
            table.and_then(|table| unfinished_copy(catalog, source, table))
        }
        SourceAlteration::Connect(server) if server.identity != source.server.identity => Some(format!(
            "that is another database, so every table will be copied again. In the old one, {}",
            left_behind(source)
        )),
        _ => None,
    };
    workspace.push_ddl(Ddl::Source(SourceDdl::Alter(source.name.clone(), alteration))).await?;
    Ok(notice)
}

/// No two tables of a source have one name, so the schema may be left out.
fn mirror_of(catalog: &Catalog, source: &DatabaseSource, written: &WrittenName) -> Result<RelationName> {
    let found = source.tables.iter().find(|table| {
        table.origin.name == written.name && written.schema.as_ref().is_none_or(|schema| *schema == table.origin.schema)
    });
    let absent = || {
        Error::invalid(
            SqlState::UNDEFINED_TABLE,
            format!("source \"{}\" has no table \"{}\"", source.name, written.name),
        )
    };
    found.map(|table| catalog.tables[&table.mirror].name.clone()).ok_or_else(absent)
}
