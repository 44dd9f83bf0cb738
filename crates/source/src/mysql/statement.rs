//! What a statement in the log may have done. Only those that are known to leave rows, columns and keys alone are passed over.
//!
//! Every text here is in lower case.

use silt_core::catalog::OriginTable;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum StatementKind {
    Begin,
    Commit,
    /// These two undo rows that the log has given.
    Rollback,
    RollbackToSavepoint,
    Harmless,
    /// It may have changed the tables that it names.
    Ddl,
    /// Through a trigger or a function, it may have changed any table.
    Other,
}

/// The `sql_mode` of a statement's session, which decides where its quotes end.
#[derive(Clone, Copy, Default)]
pub(super) struct SqlMode(pub u64);

impl SqlMode {
    const ANSI_QUOTES: u64 = 1 << 2;
    const NO_BACKSLASH_ESCAPES: u64 = 1 << 20;

    fn has_escapes_within(self, quote: char) -> bool {
        let is_string = quote == '\'' || (quote == '"' && self.0 & Self::ANSI_QUOTES == 0);
        is_string && self.0 & Self::NO_BACKSLASH_ESCAPES == 0
    }
}

impl StatementKind {
    pub fn of(text: &str, mode: Option<SqlMode>) -> Self {
        // In another encoding, a letter's second byte may look like a backslash or a quote, and a space like a letter.
        let is_in_doubt = text.contains(char::REPLACEMENT_CHARACTER) || (mode.is_none() && text.contains('\\'));
        let mut words = Keywords { rest: text, mode: mode.unwrap_or_default(), has_met_condition: false, is_in_doubt };
        if words.clone().take(2).eq(["set", "statement"]) {
            words.find(|word| *word == "for");
        }
        let statement = words.clone();
        let first = Vec::from_iter(words.by_ref().take(2));
        let kind = match first[..] {
            ["begin"] | ["xa", "start"] => Self::Begin,
            ["commit"] => Self::Commit,
            ["rollback"] => Self::Rollback,
            ["rollback", "to"] => Self::RollbackToSavepoint,
            ["drop", "index"] if mentions(text, "primary") => Self::Ddl,
            ["create" | "drop", "index"]
            | ["create", "unique"]
            | ["set", "password" | "default"]
            | ["analyze" | "optimize", "table" | "tables"]
            | ["savepoint" | "xa" | "grant" | "revoke" | "flush", ..] => Self::Harmless,
            ["create", _] if fills_a_table(statement) => Self::Other,
            ["create" | "alter" | "drop" | "rename" | "truncate" | "repair", ..] => Self::Ddl,
            _ => Self::Other,
        };
        if kind == Self::Harmless && words.has_met_condition { Self::Ddl } else { kind }
    }
}

/// Where rows are logged, `CREATE TABLE … SELECT` comes without its query.
fn fills_a_table(mut keywords: Keywords<'_>) -> bool {
    const QUERIES: [&str; 3] = ["select", "values", "table"];
    if keywords.find(|word| !matches!(*word, "create" | "or" | "replace" | "temporary")) != Some("table") {
        return false;
    }
    let text = keywords.rest;
    let words = Vec::from_iter(keywords.by_ref());
    if keywords.is_in_doubt {
        return QUERIES.iter().any(|query| text.contains(query));
    }
    (0..words.len()).any(|at| match words[at..] {
        // These are the bounds of partitions.
        ["values", "less", "than", ..] | ["values", "in", ..] => false,
        _ => QUERIES.contains(&after_number(words[at])),
    })
}

/// A number such as `1.0` or `1.e0` needs no space after it.
fn after_number(word: &str) -> &str {
    let rest = word.trim_start_matches(|letter: char| letter.is_ascii_digit() || letter == 'e');
    if word[..word.len() - rest.len()].ends_with('e') { word } else { rest }
}

/// The words that are outside comments and quotes.
#[derive(Clone)]
struct Keywords<'a> {
    rest: &'a str,
    /// Whether it has entered a comment such as `/*!80000 … */`, which only some servers run.
    has_met_condition: bool,
    mode: SqlMode,
    /// Whether the server may have divided the text otherwise.
    is_in_doubt: bool,
}

impl<'a> Iterator for Keywords<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let after = |text: &'a str, end: &str| text.split_once(end).map_or("", |(_, after)| after);
        let is_in_word = |letter: char| is_plain(letter) || letter == '$' || !letter.is_ascii();
        loop {
            let text = self.rest;
            let first = text.chars().next()?;
            self.rest = if is_in_word(first) {
                self.rest = text.trim_start_matches(is_in_word);
                return Some(&text[..text.len() - self.rest.len()]);
            } else if let Some(inside) = text.strip_prefix("/*!").or(text.strip_prefix("/*m!")) {
                self.has_met_condition = true;
                inside.trim_start_matches(|letter: char| letter.is_ascii_digit())
            } else if let Some(inside) = text.strip_prefix("/*") {
                after(inside, "*/")
            } else if first == '#' || text.strip_prefix("--").is_some_and(|it| it.starts_with(|next| next <= ' ')) {
                after(text, "\n")
            } else if matches!(first, '\'' | '"' | '`' | '[') {
                let rest = after_quote(&text[1..], if first == '[' { ']' } else { first }, self.mode);
                // A statement may have been prepared under another mode.
                self.is_in_doubt |= rest.is_none();
                rest.unwrap_or_default()
            } else {
                &text[1..]
            };
        }
    }
}

/// There is none if the quote never ends.
fn after_quote(inside: &str, quote: char, mode: SqlMode) -> Option<&str> {
    let mut letters = inside.chars();
    loop {
        let letter = letters.next()?;
        if letter == quote && !letters.as_str().starts_with(quote) {
            return Some(letters.as_str());
        } else if letter == quote || (letter == '\\' && mode.has_escapes_within(quote)) {
            letters.next();
        }
    }
}

fn is_plain(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

/// It errs towards yes. Comments count, and a name that quoting or an encoding could respell is taken to be there.
fn mentions(text: &str, name: &str) -> bool {
    // A conditional comment's version needs no space after it.
    let is_name = |word: &str| {
        let (version, rest) = word.split_at(word.len().saturating_sub(name.len()));
        rest.eq_ignore_ascii_case(name)
            && matches!(version.len(), 0 | 5 | 6)
            && version.bytes().all(|byte| byte.is_ascii_digit())
    };
    match name.chars().all(is_plain) {
        true => text.split(|letter| !is_plain(letter)).any(is_name),
        false => !name.is_ascii() || name.contains(['`', '"', ']']) || text.contains(&name.to_ascii_lowercase()),
    }
}

pub(super) fn may_concern(text: &str, current_schema: &[u8], table: &OriginTable) -> bool {
    let has = |name: &str| mentions(text, name);
    let is_in_schema = current_schema == table.schema.as_bytes() || has(&table.schema);
    (is_in_schema && has(&table.name)) || (has(&table.schema) && (has("database") || has("schema")))
}

#[cfg(test)]
mod tests {
    use super::StatementKind::*;
    use super::*;

    #[test]
    fn a_statement_is_known_by_its_own_words() {
        for (text, kind) in [
            ("/*\n * optimize table t\n */ alter table t add x int", Ddl),
            ("--\tgrant\n#flush\n/*/ xa */truncate t", Ddl),
            ("drop /*index*/ table t", Ddl),
            ("/*m! flush logs */ truncate t", Ddl),
            ("/*!40000 alter table t disable keys */", Ddl),
            ("drop index `primary` on t", Ddl),
            ("/*alter*/ drop index by_n on t", Harmless),
            ("set statement a = 'for', b = 1 for drop table t", Ddl),
            ("set statement a = 1 for delete from t", Other),
            ("analyze table t", Harmless),
            ("analyze update t set n = 1", Other),
            ("create temporary table u select f()", Other),
            ("create table u as values (less())", Other),
            ("create table u table v", Other),
            ("create table u (k int) partition by range (k) (partition p values less than (1))", Ddl),
            ("create table u (k int) partition by list (k) (partition p values in (1))", Ddl),
            ("create table u (`select` int comment 'don\\'t select')", Ddl),
            ("create table u (k int comment 'it''s a table', e int default '')", Ddl),
            ("create table u ([it's]]'] int) select f(), ''", Other),
            ("create table u (k int comment 'c:\\') select f()", Other),
            ("create table u (k int) auto_increment=1.0select f()", Other),
            ("create table u\u{fffd}select f()", Other),
            ("create table u (k int) auto_increment=1.e0select f()", Other),
            ("create table u (etable int, evalues int)", Ddl),
            ("create view v as select 1", Ddl),
            ("rollback to `a`", RollbackToSavepoint),
        ] {
            assert_eq!(StatementKind::of(text, Some(SqlMode(0))), kind, "{text}");
        }
        let text = r#"create table u (k int comment "a\") select f() as `"` -- `"#;
        let modes = [Some(0), Some(SqlMode::ANSI_QUOTES), Some(SqlMode::NO_BACKSLASH_ESCAPES), None];
        assert_eq!(modes.map(|mode| StatementKind::of(text, mode.map(SqlMode))), [Ddl, Other, Other, Other]);
        assert!(mentions("truncate /*!50000t*/", "t") && !mentions("truncate at", "t"));
        assert!(mentions("truncate `a-b`", "A-b") && !mentions("truncate `a-c`", "a-b"));
    }
}
