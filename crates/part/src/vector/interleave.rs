//! New vectors from the rows of others: what a fold does after sorting.
//!
//! Dictionaries stay dictionaries. Each source word is hashed once, not once for each row.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use silt_core::{Class, Datum};

use super::strings::WordInterner;
use super::{Unaligned, Values, Vector};

impl Vector {
    /// The rows named by `picks`, each a source's index and a row in it. All sources must be of `class`.
    pub fn interleave(class: Class, sources: &[&Vector], picks: &[(u32, u32)]) -> Self {
        let picks = picks.iter().map(|&(source, row)| (source as usize, row as usize));
        gather(class, sources, picks)
    }

    /// Some of this vector's rows.
    #[must_use]
    pub fn take(&self, rows: &[u32]) -> Self {
        gather(self.class, &[self], rows.iter().map(|&row| (0, row as usize)))
    }
}

fn gather(class: Class, sources: &[&Vector], picks: impl ExactSizeIterator<Item = (usize, usize)> + Clone) -> Vector {
    if class == Class::Numeric {
        let mut numerics = Unaligned::with_capacity(picks.len());
        picks.for_each(|(source, row)| numerics.push_row(sources[source], row));
        return numerics.finish();
    }
    let nulls = sources.iter().any(|source| source.nulls.is_some()).then(|| {
        NullBuffer::new(picks.clone().map(|(source, row)| !sources[source].is_null(row)).collect::<BooleanBuffer>())
    });
    let ints = sources.iter().map(|source| match &source.values {
        Values::Ints { min, offsets, .. } => Some((*min, offsets)),
        _ => None,
    });
    if let Some(ints) = ints.collect::<Option<Vec<_>>>().filter(|ints| !ints.is_empty()) {
        let int = |(source, row): (usize, usize)| ints[source].0.wrapping_add_unsigned(ints[source].1.get(row));
        return Vector::from_ints(class, &picks.map(int).collect::<Vec<_>>(), nulls);
    }
    if class != Class::Bytes {
        return Vector::from_datums(class, picks.map(|(source, row)| sources[source].get(row)));
    }
    if let Some(values) = merge_dictionaries(sources, picks.clone()) {
        return Vector::new(class, nulls, values);
    }
    let string = |(source, row): (usize, usize)| match sources[source].get(row) {
        Datum::Bytes(bytes) => bytes,
        _ => &[][..],
    };
    Vector::from_strings(picks.map(string), nulls)
}

fn merge_dictionaries(sources: &[&Vector], picks: impl ExactSizeIterator<Item = (usize, usize)>) -> Option<Values> {
    const UNSEEN: u32 = u32::MAX;
    let dictionaries = sources.iter().map(|source| match &source.values {
        Values::Dictionary { words, codes } => Some((words, codes, Vec::new())),
        _ => None,
    });
    let mut dictionaries = dictionaries.collect::<Option<Vec<_>>>()?;
    let rows = picks.len();
    let (mut merged, mut merged_codes) = (WordInterner::default(), Vec::with_capacity(rows));
    for (source, row) in picks {
        let (words, codes, recoded) = &mut dictionaries[source];
        if recoded.is_empty() {
            recoded.resize(words.len(), UNSEEN);
        }
        let code = codes.get(row) as usize;
        if recoded[code] == UNSEEN {
            recoded[code] = merged.code(words.get(code));
            if !merged.pay_for(rows) {
                return None;
            }
        }
        merged_codes.push(recoded[code]);
    }
    let (words, codes) = merged.finish(&merged_codes);
    Some(Values::Dictionary { words, codes })
}
