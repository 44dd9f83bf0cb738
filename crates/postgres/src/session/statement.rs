//! What kind of statement a piece of text is, from its first few words.
//!
//! Those that belong to the session itself are read in full here. The rest keep their text, for the engine or the
//! transaction manager to parse.

use std::sync::Arc;

use silt_core::access::before_password;
use silt_core::error::SqlState;
use silt_core::names::quote_if_needed;
use silt_core::{Error, ForeignKeys, Result};
use silt_sql::{Parameter, PgType};

use super::variables::{self, Isolation};
use super::words::StatementWords;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Statement {
    Empty,
    Query(Arc<str>),
    /// DDL, `INSERT`, `UPDATE`, `DELETE`, `MERGE`, or a `SELECT` that changes a sequence.
    Write(Arc<str>),
    /// DDL that the general SQL parser does not read: it is about roles, privileges, owners, schemas, names or comments. Its
    /// text may hold a password.
    Command(Arc<str>),
    /// A mode that keeps out no writer guards only against DDL, which cannot disturb a snapshot.
    Lock {
        sql: Arc<str>,
        excludes_writers: bool,
    },
    CopyIn(Arc<str>),
    /// `COPY … FROM 's3://…'`.
    Load(Arc<str>),
    CopyOut(Arc<str>),
    Begin(Modes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    SetTransaction(Modes),
    /// `SET SESSION CHARACTERISTICS`.
    SetDefaults(Modes),
    /// `None` is the default value.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    /// `None` is `ALL`, here and below.
    Reset(Option<String>),
    Show(Option<String>),
    DiscardAll,
    DiscardSequences,
    DiscardTemporary,
    Checkpoint,
    AlterSystem {
        folding: Option<bool>,
        expiry: Option<bool>,
        foreign_keys: Option<ForeignKeys>,
    },
    Prepare {
        name: String,
        type_oids: Vec<u32>,
        statement: Box<Statement>,
        text_bytes: usize,
    },
    /// `arguments` is a query that computes them.
    Execute {
        name: String,
        arguments: Option<Arc<str>>,
    },
    Deallocate(Option<String>),
    Declare {
        name: String,
        query: Arc<str>,
    },
    Fetch {
        name: String,
        max_rows: u64,
    },
    Close(Option<String>),
    /// Asks for what Silt does anyway, or has no need of. This is its tag.
    Needless(&'static str),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Modes {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
}

impl Statement {
    pub fn classify(sql: &str) -> Result<Self> {
        Self::read(sql).map_err(|error| match before_password(sql) {
            Some(_) if error.sql_state() == SqlState::SYNTAX_ERROR => {
                Error::invalid(SqlState::SYNTAX_ERROR, "syntax error in a statement that may hold a password")
            }
            _ => error,
        })
    }

    /// The text that it was made from. Most statements have it already, and then it is not copied.
    pub fn shared_text(&self, text: &str) -> Arc<str> {
        match self {
            Self::Query(own) | Self::Write(own) | Self::Command(own) if own.len() == text.len() => Arc::clone(own),
            _ => text.into(),
        }
    }

    /// Whether it changes the catalog, given the command tag that it has ended with.
    pub fn is_ddl(&self, tag: &str) -> bool {
        let changes_rows = || ["INSERT", "UPDATE", "DELETE", "MERGE"].iter().any(|verb| tag.starts_with(verb));
        match self {
            Self::Command(_) | Self::AlterSystem { .. } => true,
            Self::Write(sql) => !tag.is_empty() && !changes_rows() && !uses_sequence(sql),
            _ => false,
        }
    }

    fn read(sql: &str) -> Result<Self> {
        let mut words = StatementWords::new(sql);
        let at_start = words.clone();
        let Some(first) = words.next() else { return Ok(Self::Empty) };
        let mut verb = [0; 12];
        let verb = verb.get_mut(..first.len()).ok_or_else(|| at_start.unexpected())?;
        verb.copy_from_slice(first.as_bytes());
        verb.make_ascii_lowercase();
        let statement = match &*verb {
            b"alter" if words.eat("system") => alter_system(&mut words)?,
            b"grant" | b"revoke" | b"reassign" | b"comment" | b"refresh" => return Ok(Self::Command(sql.into())),
            b"restore" | b"undrop" => return Ok(Self::Command(sql.into())),
            b"vacuum" if is_full_vacuum(words.clone()) => return Ok(Self::Command(sql.into())),
            b"create" | b"alter" | b"drop" if is_command(at_start.clone()) => return Ok(Self::Command(sql.into())),
            b"insert" | b"update" | b"delete" | b"merge" | b"create" | b"alter" | b"drop" | b"truncate" => {
                return Ok(Self::Write(sql.into()));
            }
            b"lock" => {
                let weak_modes = ["access share", "row share", "row exclusive", "share update exclusive"];
                let is_weak = words.find_outermost(&["in"]).is_some() && words.eat_any(&weak_modes);
                return Ok(Self::Lock { sql: sql.into(), excludes_writers: !is_weak });
            }
            b"select" if uses_sequence(sql) || selects_into(&mut words) => return Ok(Self::Write(sql.into())),
            b"select" | b"values" | b"explain" | b"(" => return Ok(Self::Query(sql.into())),
            b"table" => return Ok(Self::Query(format!("SELECT * FROM {}", words.rest()).into())),
            b"with" => {
                let reads = words
                    .find_outermost(&["select", "insert", "update", "delete", "merge"])
                    .is_none_or(|verb| verb == "select" && !selects_into(&mut words));
                return Ok(if reads { Self::Query(sql.into()) } else { Self::Write(sql.into()) });
            }
            b"copy" => {
                let is_out = words.find_outermost(&["from", "to"]) == Some("to");
                return Ok(match (is_out, words.peek().is_some_and(|source| source.ends_with('\''))) {
                    (true, _) => Self::CopyOut(sql.into()),
                    (false, true) => Self::Load(sql.into()),
                    (false, false) => Self::CopyIn(sql.into()),
                });
            }
            b"begin" | b"start" => {
                words.eat_any(&["transaction", "work"]);
                Self::Begin(modes(&mut words)?)
            }
            b"commit" | b"end" => end(&mut words, Self::Commit)?,
            b"rollback" | b"abort" => end(&mut words, Self::Rollback)?,
            b"set" => set(&mut words)?,
            b"reset" => Self::Reset(if words.eat("all") { None } else { Some(variable(&mut words)?) }),
            b"show" => Self::Show(if words.eat("all") { None } else { Some(variable(&mut words)?) }),
            b"discard" if words.eat("all") => Self::DiscardAll,
            b"discard" if words.eat_any(&["temp", "temporary"]) => Self::DiscardTemporary,
            b"discard" if words.eat("sequences") => Self::DiscardSequences,
            b"discard" if words.eat("plans") => Self::Needless("DISCARD"),
            b"checkpoint" => Self::Checkpoint,
            b"prepare" => return prepare(&mut words),
            b"execute" => return execute(&mut words),
            b"deallocate" => {
                words.eat("prepare");
                Self::Deallocate(name_or_all(&mut words)?)
            }
            b"declare" => return declare(&mut words),
            b"fetch" => fetch(&mut words)?,
            b"close" => Self::Close(name_or_all(&mut words)?),
            b"analyze" => return Ok(Self::Needless("ANALYZE")),
            b"vacuum" => return Ok(Self::Needless("VACUUM")),
            b"unlisten" => return Ok(Self::Needless("UNLISTEN")),
            b"savepoint" => Self::Savepoint(words.text()?.into_owned()),
            b"release" => Self::Release(savepoint(&mut words)?),
            b"listen" | b"notify" | b"call" | b"do" | b"reindex" | b"cluster" | b"move" | b"load" | b"import" => {
                return Err(Error::unsupported(format!("{} is not supported", first.to_uppercase())));
            }
            _ => return Err(at_start.unexpected()),
        };
        if words.peek().is_some() { Err(words.unexpected()) } else { Ok(statement) }
    }
}

/// Whether it is a `SELECT` that begins with a call of a function on sequences.
pub(super) fn uses_sequence(sql: &str) -> bool {
    let mut words = StatementWords::new(sql);
    let is_query = words.eat("select");
    words.eat("pg_catalog .");
    is_query && words.eat_any(&["nextval (", "setval (", "currval (", "lastval ("])
}

/// Whether the words after `SELECT` make a table of its result.
fn selects_into(words: &mut StatementWords<'_>) -> bool {
    words.find_outermost(&["into", "from"]) == Some("into")
}

/// Whether a statement that begins with `CREATE`, `ALTER` or `DROP` is a [`Statement::Command`].
fn is_command(mut words: StatementWords<'_>) -> bool {
    if words.eat_any(&["drop index", "alter view", "alter materialized view"]) {
        return true;
    }
    words.next();
    if words.eat_any(&["role", "user", "group", "owned", "default privileges", "schema", "sequence", "source"]) {
        return true;
    }
    if words.eat_any(&["snapshot", "unsaved tables", "policy"]) {
        return true;
    }
    // A column may be called `owner`, as in `RENAME owner TO keeper`, so the words must come right after the name.
    if !words.eat("table") {
        return false;
    }
    words.eat_any(&["if exists", "if not exists"]);
    words.eat("only");
    while words.next().is_some() && words.eat(".") {}
    words.eat_any(&["owner to", "rename to", "set schema", "clone", "fill", "set (", "reset ("])
        || words.eat_any(&["enable row", "disable row", "force row", "no force"])
}

/// Whether the words after `VACUUM` turn its option `FULL` on.
fn is_full_vacuum(mut words: StatementWords<'_>) -> bool {
    if !words.eat("(") {
        return words.eat("full");
    }
    words.find(|word| *word == ")" || word.eq_ignore_ascii_case("full")).is_some_and(|word| word != ")")
        && !words.eat_any(&["false", "off", "0"])
}

fn end(words: &mut StatementWords<'_>, statement: Statement) -> Result<Statement> {
    words.eat_any(&["transaction", "work"]);
    if statement == Statement::Rollback && words.eat("to") {
        return savepoint(words).map(Statement::RollbackTo);
    }
    words.eat("and no chain");
    if words.eat_any(&["and chain", "prepared"]) {
        return Err(Error::unsupported("chained and prepared transactions are not supported"));
    }
    Ok(statement)
}

fn savepoint(words: &mut StatementWords<'_>) -> Result<String> {
    words.eat("savepoint");
    Ok(words.text()?.into_owned())
}

fn modes(words: &mut StatementWords<'_>) -> Result<Modes> {
    let mut modes = Modes::default();
    while words.peek().is_some() {
        if words.eat("isolation level") {
            let level = Isolation::NAMED.iter().find(|(name, _)| words.eat(name));
            modes.isolation = Some(level.ok_or_else(|| words.unexpected())?.1);
        } else if words.eat("read only") {
            modes.read_only = Some(true);
        } else if words.eat("read write") {
            modes.read_only = Some(false);
        } else if !words.eat_any(&[",", "deferrable", "not deferrable"]) {
            return Err(words.unexpected());
        }
    }
    Ok(modes)
}

fn set(words: &mut StatementWords<'_>) -> Result<Statement> {
    let is_local = words.eat("local");
    if words.eat("session characteristics as transaction") {
        return modes(words).map(Statement::SetDefaults);
    }
    words.eat("session");
    if words.eat("transaction") {
        return modes(words).map(Statement::SetTransaction);
    }
    if words.eat("schema") {
        return Ok(Statement::Set { name: "search_path".to_owned(), value: Some(schemas(words)?), is_local });
    }
    let name = variable(words)?;
    if !words.eat_any(&["=", "to"]) && !["timezone", "client_encoding", "role"].contains(&&*name) {
        return Err(words.unexpected());
    }
    let read_value = match &*name {
        "search_path" => schemas,
        "timezone" if words.eat("interval") => zone_interval,
        _ => value,
    };
    let resets = words.eat("default") || (name == "timezone" && words.eat("local"));
    let value = if resets { None } else { Some(read_value(words)?) };
    Ok(Statement::Set { name, value, is_local })
}

/// In lower case.
fn variable(words: &mut StatementWords<'_>) -> Result<String> {
    let phrases = [
        ("time zone", "timezone"),
        ("names", "client_encoding"),
        ("transaction isolation level", "transaction_isolation"),
        ("session authorization", "session_authorization"),
    ];
    if let Some((_, name)) = phrases.iter().find(|(phrase, _)| words.eat(phrase)) {
        return Ok((*name).to_owned());
    }
    let mut name = words.text()?.into_owned();
    while words.eat(".") {
        name.push('.');
        name.push_str(&words.text()?);
    }
    name.make_ascii_lowercase();
    Ok(name)
}

/// One item, or a list.
fn value(words: &mut StatementWords<'_>) -> Result<String> {
    let mut value = String::new();
    loop {
        words.eat("+");
        value.push_str(if words.eat("-") { "-" } else { "" });
        value.push_str(&words.value_text()?);
        match words.peek() {
            Some(",") => value.push_str(", "),
            Some(".") => value.push('.'),
            _ => return Ok(value),
        }
        words.next();
    }
}

/// What follows `SET TIME ZONE INTERVAL`, in the form that the setting takes.
fn zone_interval(words: &mut StatementWords<'_>) -> Result<String> {
    let text = words.text()?;
    words.eat("hour to minute");
    Ok(format!("INTERVAL '{text}'"))
}

/// A list of names, which keep their quotes if they need them.
fn schemas(words: &mut StatementWords<'_>) -> Result<String> {
    let mut names = vec![quote_if_needed(&words.value_text()?)];
    while words.eat(",") {
        names.push(quote_if_needed(&words.value_text()?));
    }
    Ok(names.join(", "))
}

fn alter_system(words: &mut StatementWords<'_>) -> Result<Statement> {
    let (name, value) = if words.eat("reset all") {
        return Ok(Statement::AlterSystem {
            folding: Some(true),
            expiry: None,
            foreign_keys: Some(ForeignKeys::default()),
        });
    } else if words.eat("reset") {
        (variable(words)?, None)
    } else {
        words.expect("set")?;
        match set(words)? {
            Statement::Set { name, value, .. } => (name, value),
            _ => Default::default(),
        }
    };
    match &*name {
        "folding" | "silt.folding" => {
            let folding = value.map_or(Ok(true), |value| variables::boolean(&name, &value))?;
            Ok(Statement::AlterSystem { folding: Some(folding), expiry: None, foreign_keys: None })
        }
        "expiry" | "silt.expiry" => {
            let expiry = value.map_or(Ok(true), |value| variables::boolean(&name, &value))?;
            Ok(Statement::AlterSystem { folding: None, expiry: Some(expiry), foreign_keys: None })
        }
        ForeignKeys::SETTING => {
            let choice = ForeignKeys::named(value.as_deref().unwrap_or(ForeignKeys::UNSET))?;
            Ok(Statement::AlterSystem { folding: None, expiry: None, foreign_keys: Some(choice.unwrap_or_default()) })
        }
        _ => Err(Error::unsupported("ALTER SYSTEM can only set folding, expiry and silt.foreign_keys")),
    }
}

fn name_or_all(words: &mut StatementWords<'_>) -> Result<Option<String>> {
    Ok(if words.eat("all") { None } else { Some(words.text()?.into_owned()) })
}

fn prepare(words: &mut StatementWords<'_>) -> Result<Statement> {
    let name = words.text()?.into_owned();
    let mut types = Vec::new();
    while words.eat(if types.is_empty() { "(" } else { "," }) {
        types.push(type_oid(words)?);
    }
    words.expect(if types.is_empty() { "as" } else { ") as" })?;
    // Looking first keeps `PREPARE a AS PREPARE b AS …` from recursing.
    if !words.clone().eat_any(&["select", "values", "with", "table", "(", "insert", "update", "delete", "merge"]) {
        return Err(words.unexpected());
    }
    Ok(Statement::Prepare {
        name,
        type_oids: types,
        statement: Box::new(Statement::classify(words.rest())?),
        text_bytes: words.rest().len(),
    })
}

fn type_oid(words: &mut StatementWords<'_>) -> Result<u32> {
    words.eat("pg_catalog .");
    if words.eat("regclass") {
        return Ok(Parameter::REGCLASS_OID);
    }
    let aliases = [("int", "int4"), ("decimal", "numeric"), ("float", "float8")];
    let alias = aliases.iter().find(|(alias, _)| words.eat(alias)).map(|&(_, name)| name);
    let named = PgType::bases().find(|ty| alias.map_or_else(|| words.eat(ty.sql_name()), |name| ty.name() == name));
    let ty = named.or_else(|| PgType::bases().find(|ty| words.eat(ty.name()))).ok_or_else(|| words.unexpected())?;
    if words.eat("(") {
        words.find(|word| *word == ")");
    }
    Ok(PgType { is_array: words.eat("[ ]"), ..ty }.oid())
}

fn execute(words: &mut StatementWords<'_>) -> Result<Statement> {
    let name = words.text()?.into_owned();
    let arguments = words.peek().map(|_| format!("VALUES {}", words.rest()).into());
    // They are evaluated as `VALUES`, which could go on with more rows, or with clauses.
    if arguments.is_some() {
        words.find_outermost(&[")"]);
        if words.peek().is_some() {
            return Err(words.unexpected());
        }
    }
    Ok(Statement::Execute { name, arguments })
}

fn declare(words: &mut StatementWords<'_>) -> Result<Statement> {
    let name = words.text()?.into_owned();
    while words.eat_any(&["no scroll", "insensitive", "asensitive"]) {}
    if !words.eat_any(&["cursor for", "cursor without hold for"]) {
        return Err(Error::unsupported("a cursor can only go forward, in text, within its transaction"));
    }
    Ok(Statement::Declare { name, query: words.rest().into() })
}

fn fetch(words: &mut StatementWords<'_>) -> Result<Statement> {
    words.eat_any(&["forward", "next"]);
    let count = words.peek().and_then(|word| word.parse().ok()).filter(|&count| count > 0);
    if count.is_some() {
        words.next();
    }
    let max_rows = count.unwrap_or_else(|| u64::from(!words.eat("all")));
    words.eat_any(&["from", "in"]);
    Ok(Statement::Fetch { name: words.text()?.into_owned(), max_rows })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_statement() {
        let examples = [
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL silt.source = E'a\\''; COMMIT",
            "PREPARE p (int, numeric(3, 1)[]) AS SELECT $x$;$x$ /* ; /* */ */; EXECUTE \"p\"(1) -- ;",
            "WITH w AS (SELECT 'é') DELETE FROM t; COPY (TABLE t) TO STDOUT; FETCH 5 FROM c; SET TIME ZONE -1.5",
        ];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            super::super::words::split(&String::from_utf8_lossy(input))
                .for_each(|text| drop(Statement::classify(text)));
        });
    }
}
