//! What is kept of a password, and how passwords are kept out of messages.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A key that must never be printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub Vec<u8>);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// A SCRAM-SHA-256 verifier (RFC 5802). It can check a password, but the password cannot be read from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: Secret,
    pub server_key: Secret,
}

/// If SQL text may be setting a password, returns the part of it that is safe to show.
///
/// The text may be malformed, or a role's statement may be buried in another, so this does not parse it. It looks for the
/// word `PASSWORD` before a string, or anywhere after the word `ROLE` or `USER` in a `CREATE` or `ALTER`, for the URL of a source, and for
/// a connection string.
pub fn before_password(sql: &str) -> Option<&str> {
    let lower = sql.to_ascii_lowercase();
    let url_ends =
        ["postgres://", "postgresql://", "mysql://", "kafka://"].map(|scheme| Some(lower.find(scheme)? + scheme.len()));
    url_ends
        .into_iter()
        .chain([end_of_keyword(&lower), start_of_bare_login(&lower), end_of_option(&lower)])
        .flatten()
        .min()
        .map(|end| &sql[..end])
}

/// Kafka's address needs no scheme unless it has a login, so a user may leave it out.
fn start_of_bare_login(lower: &str) -> Option<usize> {
    let (before, _) = lower.rsplit_once('@')?;
    let (words, _) = before.split_once('\'')?;
    ["kafka", "connection"].iter().any(|word| words.trim_end().ends_with(word)).then_some(words.len() + 1)
}

/// An option such as `password = x` or `"pwd": "x"`, in a string or after one.
fn end_of_option(lower: &str) -> Option<usize> {
    let first_string = lower.find(['\'', '"', '$'])?;
    let end = |(at, word): (usize, &str)| {
        let after_word = &lower[first_string + at + word.len()..];
        let value = after_word.trim_start_matches('"').trim_start().strip_prefix(['=', ':'])?;
        Some(lower.len() - value.len())
    };
    ["password", "passwd", "pwd"]
        .iter()
        .filter_map(|word| lower[first_string..].match_indices(word).find_map(end))
        .min()
}

fn end_of_keyword(lower: &str) -> Option<usize> {
    const WORD: &str = "password";
    let words = || lower.split(|next: char| !next.is_ascii_alphanumeric() && next != '_').filter(|it| !it.is_empty());
    let mut ends = lower.match_indices(WORD).map(|(at, _)| at + WORD.len()).peekable();
    ends.peek()?;
    let defines_a_role = words().zip(words().skip(1)).any(|pair| matches!(pair, ("create" | "alter", "role" | "user")));
    let is_before_string =
        |end: usize| ["'", "e'", "u&'", "$"].iter().any(|it| lower[end..].trim_start().starts_with(it));
    ends.find(|&end| defines_a_role || is_before_string(end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_cut_only_where_a_password_may_follow() {
        assert_eq!(before_password("CREAT USER a Password 'x'"), Some("CREAT USER a Password"));
        assert_eq!(before_password("é; alter role a password /* */ x"), Some("é; alter role a password"));
        assert_eq!(before_password("CREAT SOURCE s 'postgres://a:b@c'"), Some("CREAT SOURCE s 'postgres://"));
        assert_eq!(before_password("CREATE SOURCE s FROM KAFKA 'a:b@c'"), Some("CREATE SOURCE s FROM KAFKA '"));
        assert_eq!(before_password("SELECT password FROM users"), None);
    }
}
