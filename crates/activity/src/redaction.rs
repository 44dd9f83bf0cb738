//! The part of a statement that others may be shown.
//!
//! A statement that fails is recorded too, and it may have failed because its `PASSWORD` was misspelled. So nothing is parsed,
//! and the text ends early at the least suspicion.

use silt_core::access::before_password;

/// The next string after one of these may be a secret.
const SECRET_MARKS: [&str; 7] = ["passw", "identified by", "credential", "secret ", "secret_", "secret=", "access_key"];

/// The text before any password, unless that is all of it.
pub(crate) fn before_secret(sql: &str) -> Option<&str> {
    let lower = sql.to_ascii_lowercase();
    let string_after = |at: usize| Some(at + lower[at..].find(['\'', '$'])?);
    // Inside a string, the next quote is the one that ends it.
    let is_in_string = |at: usize| ["'", "$$"].iter().any(|quote| lower[..at].matches(quote).count() % 2 == 1);
    let string_around_or_after = |at: usize| if is_in_string(at) { Some(at) } else { string_after(at) };
    let words = lower.split(|next: char| !next.is_ascii_alphanumeric() && next != '_').filter(|word| !word.is_empty());
    let names_a_login = |word| matches!(word, "role" | "user" | "group" | "source");
    let defines_a_login = words.clone().zip(words.skip(1)).enumerate().any(|(place, (verb, noun))| {
        names_a_login(noun) && (matches!(verb, "create" | "alter") || (place == 0 && !matches!(verb, "select" | "set")))
    });
    let has_user_info = |&at: &usize| lower[at..].split(['\'', ' ']).next().is_some_and(|url| url.contains('@'));
    let ends = [
        before_password(sql).map(str::len),
        string_after(0).filter(|_| defines_a_login),
        lower.match_indices("://").map(|(at, mark)| at + mark.len()).find(has_user_info),
        // It may be inside a connection string.
        ["password=", "secret=", "access_key="].iter().filter_map(|mark| Some(lower.find(mark)? + mark.len())).min(),
        lower.match_indices("connection").find_map(|(at, word)| start_of_string(&lower, at + word.len())),
        SECRET_MARKS.iter().filter_map(|word| string_around_or_after(lower.find(word)?)).min(),
    ];
    ends.into_iter().flatten().min().map(|end| &sql[..end])
}

/// Where the string begins that comes right after this place, if one does.
fn start_of_string(lower: &str, at: usize) -> Option<usize> {
    let rest = lower[at..].trim_start();
    ["'", "e'", "$$"].iter().any(|quote| rest.starts_with(quote)).then_some(lower.len() - rest.len())
}

/// It ends in `…` if there was more.
pub(crate) fn shown_text(sql: &str, is_cut: bool) -> String {
    match before_secret(sql).or(is_cut.then_some(sql)) {
        Some(start) => format!("{} …", start.trim_end()),
        None => sql.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_is_left_out_even_of_a_mistaken_statement() {
        for sql in [
            "CREATE USER a PASSWORD 'hunter2'",
            "/* a */ CREATE USER a PASWORD 'hunter2'",
            "CRAETE USER a PSSWORD $$hunter2$$",
            "ALTER ROLE a PASSWORD hunter2",
            "GRANT ALL ON t TO a IDENTIFIED BY 'hunter2'",
            "ALTER SOURCE s CONNECTION 'host=h pass=hunter2'",
            "COPY t FROM 's3://key:hunter2@bucket'",
            "COPY t FROM 's3://b/x' CREDENTIALS 'hunter2'",
            "COPY t FROM 's3://b/x?aws_secret_access_key=hunter2'",
            "CREATE SECRET (TYPE s3, SECRET 'hunter2')",
            "SELECT dblink('host=h password=hunter2')",
            "SELECT dblink('host=h password = hunter2')",
            "SELECT dblink($a$host=h PWD\t=hunter2$a$)",
            "SELECT connect('{\"password\": \"hunter2\"}')",
            "COPY t FROM 's3://b/x' WITH (auth 'secret_key = hunter2')",
            "CREATE SUBSCRIPTION s CONNECTION 'host=h pasword = hunter2' PUBLICATION p",
            "INSERT INTO users (name, password) VALUES ('a', 'hunter2')",
        ] {
            let shown = shown_text(sql, false);
            assert!(!shown.contains("hunter2") && shown.ends_with('…') && shown.starts_with(&sql[..10]), "{shown}");
        }
    }

    #[test]
    fn other_statements_are_whole() {
        for sql in [
            "SELECT source FROM t WHERE url = 'https://a/b' AND mail = 'a@b'",
            "SELECT password FROM users",
            "SELECT * FROM secrets WHERE name = 'a'",
            "CREATE ROLE analysts",
            "CREATE TABLE t (source TEXT DEFAULT 'web')",
        ] {
            assert_eq!(shown_text(sql, false), sql);
        }
    }
}
