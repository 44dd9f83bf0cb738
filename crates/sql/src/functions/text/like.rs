//! `LIKE` for the patterns that Arrow might take long over, in one call that nothing can stop.
//!
//! Arrow matches with an automaton, which is small unless the pattern is long or has many `_`. Any other pattern is matched here.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Scalar};
use datafusion::arrow::compute::kernels::comparison;
use datafusion::logical_expr::ColumnarValue;
use silt_core::Result;

use crate::cancel;
use crate::error::{from_arrow, from_datafusion};
use crate::functions::Call;

const MAX_PLAIN_BYTES: usize = 256;
/// Each `_` can double the states of the automaton.
const MAX_PLAIN_UNDERSCORES: usize = 8;
const STEPS_PER_CHECK: usize = 1 << 16;

/// Whether Arrow matches this pattern in time that is linear in the text.
pub(crate) fn is_plain(pattern: &str) -> bool {
    pattern.len() <= MAX_PLAIN_BYTES && pattern.matches('_').count() <= MAX_PLAIN_UNDERSCORES
}

/// The escape character is a backslash, and the pattern does not end with one.
pub(crate) fn like(call: &Call) -> Result<ArrayRef> {
    if let ColumnarValue::Scalar(pattern) = &call.arguments.args[1]
        && pattern.try_as_str().flatten().is_some_and(is_plain)
    {
        let pattern = Scalar::new(pattern.to_array().map_err(from_datafusion)?);
        return Ok(Arc::new(comparison::like(&call.array(0)?, &pattern).map_err(|error| from_arrow(&error))?));
    }
    call.map2(matches)
}

/// After a mismatch only the last `%` takes one more character, since whatever an earlier one could take, it can too.
fn matches(text: &str, pattern: &str) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut after_wildcard = None;
    let mut steps = 0;
    loop {
        steps += 1;
        if steps % STEPS_PER_CHECK == 0 {
            cancel::check()?;
        }
        let is_matched = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                after_wildcard = Some((text.clone(), pattern.clone()));
                true
            }
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
            Some(wanted) => match text.next() {
                None => return Ok(false),
                Some(_) if wanted == '_' => true,
                Some(letter) if wanted == '\\' => letter == pattern.next().unwrap_or(wanted),
                Some(letter) => letter == wanted,
            },
        };
        if !is_matched {
            let Some((its_text, its_pattern)) = &mut after_wildcard else { return Ok(false) };
            its_text.next();
            (text, pattern) = (its_text.clone(), its_pattern.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::StringArray;
    use itertools::Itertools;

    use super::*;

    fn words(letters: &[&str], longest: usize) -> Vec<String> {
        let of_length = |len| itertools::repeat_n(letters.iter().copied(), len).multi_cartesian_product();
        (0..=longest).flat_map(of_length).map(|word| word.concat()).collect()
    }

    #[test]
    fn it_agrees_with_arrow() {
        let texts = StringArray::from(words(&["a", "é", "%"], 4));
        for pattern in words(&["a", "é", "%", "_", r"\%"], 4) {
            let expected = comparison::like(&texts, &StringArray::new_scalar(&pattern)).unwrap();
            for (text, expected) in texts.iter().flatten().zip(expected.values()) {
                assert_eq!(matches(text, &pattern), Ok(expected), "{text} LIKE {pattern}");
            }
        }
    }

    #[test]
    fn a_long_match_stops_once_it_is_cancelled() {
        let (text, pattern) = ("a".repeat(1 << 20), format!("%{}b", "a".repeat(1 << 18)));
        cancel::Scope::default().or_when(|| true).enter(|| matches(&text, &pattern)).unwrap_err();
    }
}
