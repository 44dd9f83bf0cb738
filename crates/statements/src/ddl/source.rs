//! `CREATE SOURCE` and `DROP SOURCE`.

use silt_core::Result;
use silt_core::catalog::SecretUrl;
use silt_core::names::WrittenName;
use silt_log::Ddl;
use silt_log::ddl::SourceDdl;
use silt_source::{NewSource, create_source};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax::refuse;
use silt_txn::workspace::Workspace;

use super::Defined;
use super::tokens::Tokens;

pub(super) enum SourceRequest {
    Create { new: NewSource, schema: Option<String> },
    Drop { name: String, if_exists: bool, force: bool },
}

pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<SourceRequest>> {
    tokens.refuse(&["alter source"])?;
    let request = if tokens.eat("create source") {
        parse_create(tokens)?
    } else if tokens.eat("drop source") {
        SourceRequest::Drop { if_exists: tokens.eat("if exists"), name: tokens.name()?, force: tokens.eat("force") }
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

fn parse_create(tokens: &mut Tokens) -> Result<SourceRequest> {
    let name = tokens.name()?;
    tokens.refuse(&["from mysql", "from kafka"])?;
    tokens.expect("from postgres")?;
    let mut new = NewSource { name, url: SecretUrl(tokens.string()?), tables: None, allows_unlimited_wal: false };
    if !tokens.eat("for all tables") {
        tokens.expect("for tables (")?;
        new.tables = Some(tokens.list(|tokens| {
            let first = tokens.name()?;
            Ok(if tokens.eat(".") { (first, tokens.name()?) } else { ("public".to_owned(), first) })
        })?);
        tokens.expect(")")?;
    }
    let mut schema = None;
    if tokens.eat("with (") {
        tokens.list(|tokens| {
            tokens.refuse(&["shard_column"])?;
            if tokens.eat("schema =") {
                schema = Some(tokens.string()?);
            } else if tokens.eat("unlimited_wal = true") {
                new.allows_unlimited_wal = true;
            } else if !tokens.eat("unlimited_wal = false") {
                return Err(tokens.expected("schema = '…' or unlimited_wal = true"));
            }
            Ok(())
        })?;
        tokens.expect(")")?;
    }
    Ok(SourceRequest::Create { new, schema })
}

pub(super) async fn perform(workspace: &mut Workspace, request: SourceRequest, bindings: &Bindings) -> Result<Defined> {
    let (catalog, role) = (workspace.fresh_catalog().await?, workspace.role());
    match request {
        SourceRequest::Create { new, schema } => {
            let place = |name: &str| {
                let written = WrittenName { schema: schema.clone(), name: name.to_owned() };
                let name = bindings.settings.search_path.place(&catalog, role, &written)?;
                refuse(name.is_temporary(), "a source of temporary tables").map(|()| name)
            };
            Box::pin(create_source(workspace, new, place)).await?;
            Ok(Defined::noting("CREATE SOURCE", None))
        }
        SourceRequest::Drop { name, if_exists, force } => {
            let notice = match SourceDdl::named(&catalog, &name, force).last() {
                None => Some(format!("source \"{name}\" does not exist, skipping")),
                Some(source) if force || source.origin.epoch != catalog.epoch => Some(format!(
                    "PostgreSQL still has the publication {} and any slot whose name begins so",
                    source.origin.publication
                )),
                Some(source) => {
                    source.copy.is_none().then(|| "its first copy was not in, so its tables are empty".into())
                }
            };
            workspace.push_ddl(Ddl::Source(SourceDdl::Drop { name, if_exists, force })).await?;
            Ok(Defined::noting("DROP SOURCE", notice))
        }
    }
}
