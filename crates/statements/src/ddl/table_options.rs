//! The values of a table's options, and `ALTER TABLE … SET (…)` and `RESET (…)`, which change its sort key and its `ttl`.

use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, no_such_relation, split_names};
use silt_core::{Column, ColumnId, Error, RelationName, Result, Ttl};
use silt_log::ddl::wrong_kind;
use silt_log::{Alteration, Ddl};
use silt_sql::types::input::time::{Qualifier, interval};
use silt_sql::types::interval::Interval;
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use super::tokens::Tokens;
use super::{Defined, does_not_exist};

const VERB: &str = "ALTER TABLE";
const MAX_AGE_BYTES: usize = 100;
const MAX_AGE: Interval = Interval { months: 0, days: 36_600, micros: 0 };

pub(super) struct OptionsRequest {
    table: WrittenName,
    if_exists: bool,
    /// One that is reset has no value.
    options: Vec<(String, Option<String>)>,
}

/// Returns `None`, having read nothing, if the statement is not one of these.
pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<OptionsRequest>> {
    let Some((if_exists, table, mut is_set)) = tokens.attempt(beginning) else { return Ok(None) };
    let mut options = Vec::new();
    loop {
        options.extend(tokens.list(|tokens| Ok((tokens.name()?, is_set.then(|| value(tokens)).transpose()?)))?);
        tokens.expect(")")?;
        if tokens.is_at_end() {
            return Ok(Some(OptionsRequest { table, if_exists, options }));
        }
        tokens.expect(",")?;
        is_set = clause(tokens)?;
    }
}

fn beginning(tokens: &mut Tokens) -> Result<(bool, WrittenName, bool)> {
    tokens.expect("alter table")?;
    let if_exists = tokens.eat("if exists");
    tokens.eat("only");
    Ok((if_exists, tokens.relation()?, clause(tokens)?))
}

/// Whether it sets options, and does not reset them.
fn clause(tokens: &mut Tokens) -> Result<bool> {
    let is_set = tokens.eat("set (");
    syntax::refuse(!is_set && !tokens.eat("reset ("), "another change beside that of a table's options")?;
    Ok(is_set)
}

fn value(tokens: &mut Tokens) -> Result<String> {
    tokens.expect("=")?;
    if let Some(text) = tokens.attempt(Tokens::string) {
        return Ok(text);
    }
    tokens.eat("-");
    tokens.take("a value", |token| matches!(token, Token::Word(_) | Token::Number(..)).then(|| token.to_string()))
}

pub(super) async fn perform(
    workspace: &mut Workspace,
    request: OptionsRequest,
    bindings: &Bindings,
) -> Result<Defined> {
    let OptionsRequest { table: written, if_exists, options } = request;
    let catalog = workspace.fresh_catalog().await?;
    let Some(name) = bindings.find(&catalog, &written)? else {
        if !if_exists {
            return Err(no_such_relation(written));
        }
        workspace.rely_on_absence(&catalog, &written)?;
        return Ok(Defined::noting(VERB, Some(does_not_exist(&written))));
    };
    let schema = &catalog.table_named(&name).ok_or_else(|| wrong_kind(&name, "table"))?.schema;
    let listed = |text: &str| ids(&name, schema.visible_columns(), listed_names(text));
    let (age, column) = schema.ttl.clone().map(|ttl| (ttl.age, ttl.column)).unzip();
    let (mut alterations, mut ttl, mut names_ttl) = (Vec::new(), TtlOptions { age, column }, false);
    for (option, value) in options {
        names_ttl |= option.starts_with("ttl");
        match (&*option, value) {
            ("order_by", None) => alterations.push(Alteration::SetOrder(Vec::new())),
            ("order_by", Some(text)) => alterations.push(Alteration::SetOrder(listed(&text)?)),
            ("ttl" | "ttl_column", None) => ttl = TtlOptions::default(),
            ("ttl", age) => ttl.age = age,
            ("ttl_column", Some(text)) => {
                let column = listed(&text)?.into_iter().exactly_one();
                ttl.column = Some(column.map_err(|_| invalid(&name, "ttl_column is one column"))?);
            }
            (option, _) if is_heap_option(option) => {}
            _ => return Err(invalid(&name, "the options that can be changed are order_by, ttl and ttl_column")),
        }
    }
    if names_ttl {
        alterations.push(Alteration::SetTtl(ttl.finish(&name)?));
    }
    super::apply(workspace, Ddl::AlterTable { name, if_exists: false, alterations }, &[], bindings).await?;
    Ok(Defined::noting(VERB, None))
}

pub(super) fn ids(table: &RelationName, columns: &[Column], names: Vec<String>) -> Result<Vec<ColumnId>> {
    if let Some(name) = names.iter().duplicates().next() {
        return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, format!("{table}: column \"{name}\" is listed twice")));
    }
    let id = |name: &String| {
        let absent = || {
            Error::invalid(
                SqlState::UNDEFINED_COLUMN,
                format!("column \"{name}\" of relation \"{table}\" does not exist"),
            )
        };
        columns.iter().find(|column| column.name == *name).map(|column| column.id).ok_or_else(absent)
    };
    names.iter().map(id).collect()
}

/// A list of names, quoted or not, as they would be in SQL. But a name with a space in it needs no quotes.
pub(super) fn listed_names(text: &str) -> Vec<String> {
    let name = |name: &str| {
        let inside = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
        inside.map_or_else(|| name.to_ascii_lowercase(), str::to_owned)
    };
    let names = split_names(text, ',').filter(|names| !names.is_empty());
    names.unwrap_or_else(|| text.split(',').map(str::trim).map(name).collect())
}

/// These tune PostgreSQL's heap, which Silt does not have, and they change no answer there either.
pub(super) fn is_heap_option(name: &str) -> bool {
    name == "fillfactor" || name.starts_with("autovacuum_")
}

/// The options `ttl` and `ttl_column`.
#[derive(Default)]
pub(super) struct TtlOptions {
    pub age: Option<String>,
    pub column: Option<ColumnId>,
}

impl TtlOptions {
    pub fn finish(self, table: &RelationName) -> Result<Option<Ttl>> {
        let (age, column) = match (self.age, self.column) {
            (None, None) => return Ok(None),
            (Some(age), Some(column)) => (age, column),
            _ => return Err(invalid(table, "ttl and ttl_column need each other")),
        };
        syntax::refuse(table.is_temporary(), "a ttl on a temporary table")?;
        // As an interval, a bare number is seconds, which would delete far more than someone meant who thought of days.
        if age.len() > MAX_AGE_BYTES || age.trim().parse::<f64>().is_ok() {
            return Err(invalid(table, "ttl is an interval with its unit, such as '90 days'"));
        }
        let ttl = Ttl { column, age };
        let age = age_of(&ttl).map_err(|error| error.context(format_args!("{table}: ttl")))?;
        let is_backward = age.months < 0 || age.days < 0 || age.micros < 0;
        if is_backward || !(1..=MAX_AGE.length_micros()).contains(&age.length_micros()) {
            return Err(invalid(table, "ttl must be more than nothing, and at most 100 years"));
        }
        Ok(Some(ttl))
    }
}

pub(crate) fn age_of(ttl: &Ttl) -> Result<Interval> {
    interval(&ttl.age, Qualifier::default())
}

fn invalid(table: &RelationName, why: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, format!("{table}: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_table_options() {
        let examples = [
            "ALTER TABLE IF EXISTS ONLY a.t SET (order_by = 'a, \"B\"', fillfactor = -1), RESET (ttl, ttl_column);",
            "ALTER TABLE t SET (ttl = '90 days', ttl_column = at)",
        ];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            drop(Tokens::of(&String::from_utf8_lossy(input)).and_then(|mut tokens| parse(&mut tokens)));
        });
    }
}
