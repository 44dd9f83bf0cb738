//! Turns encoded changes into columns. It goes through the rows once for each column, so that each turn of a loop is like the last.

use hashbrown::HashMap;

use super::ints::SLACK;
use super::{CLASSES, HAS_DICTIONARY, IS_HEX, ODD_KEY, PackedInts, VERSIONED};
use crate::change::{Action, Batch, DELETE, HINTED_MERGE, MERGE, UPSERT};
use crate::row::{SHORT_WORD_BYTES, short_word};
use crate::{Class, Datum, Schema, key, varint};

/// Shorter texts, such as codes and small numbers, are not worth testing for hexadecimal digits.
const MIN_HEX_BYTES: usize = 8;

#[derive(Default)]
pub struct ColumnWriter {
    packed: Vec<u8>,
    loose: Vec<u8>,
    /// Where each column ends in `loose`.
    ends: Vec<usize>,
    ints: Vec<i64>,
    dictionary: HashMap<u128, i64>,
}

/// A row that is being read. What is left goes on to the end of its batch, so that short fields can be loaded as whole words.
struct RowCursor<'a> {
    nulls: &'a [u8],
    rest: &'a [u8],
    bytes_after_row: usize,
}

/// The bytes from a text's start on, and its length.
type Text<'a> = (&'a [u8], usize);

/// All that the changes have besides the values of their rows.
#[derive(Default)]
struct Framing<'a> {
    tags: Vec<i64>,
    /// Each with the number of its row, if it has one.
    keys: Vec<(&'a [u8], Option<usize>)>,
    versions: Vec<i64>,
    named: Vec<Text<'a>>,
    rows: Vec<RowCursor<'a>>,
    /// Has a column's bit if it is null in any row.
    nulls: Vec<u8>,
}

impl<'a> Framing<'a> {
    fn of(batches: &[&'a Batch], columns: usize) -> Option<Self> {
        let count = batches.iter().map(|batch| batch.len()).sum();
        let (tags, keys, rows) = (Vec::with_capacity(count), Vec::with_capacity(count), Vec::with_capacity(count));
        let mut framing = Self { tags, keys, rows, nulls: vec![0; columns.div_ceil(8)], ..Self::default() };
        for batch in batches {
            for change in batch.iter() {
                let (_, change) = change.ok()?;
                let (action, rows) = match change.action {
                    Action::Upsert { row } => (UPSERT, [Some(row), None]),
                    Action::Delete => (DELETE, [None; 2]),
                    Action::Merge { row, named, hint } => {
                        framing.named.push((named, named.len()));
                        (if hint.is_some() { HINTED_MERGE } else { MERGE }, [Some(row), hint])
                    }
                };
                framing.tags.push((action | if change.version.is_some() { VERSIONED } else { 0 }).into());
                framing.keys.push((change.key, rows[0].map(|_| framing.rows.len())));
                framing.versions.extend(change.version);
                for row in rows.into_iter().flatten() {
                    let from_row = &batch.changes[row.as_ptr().addr() - batch.changes.as_ptr().addr()..];
                    let (nulls, rest) = from_row.split_at_checked(columns.div_ceil(8))?;
                    if !columns.is_multiple_of(8) && nulls[columns / 8] >> (columns % 8) != 0 {
                        return None;
                    }
                    framing.nulls.iter_mut().zip(nulls).for_each(|(any, nulls)| *any |= nulls);
                    framing.rows.push(RowCursor { nulls, rest, bytes_after_row: from_row.len() - row.len() });
                }
            }
        }
        Some(framing)
    }

    /// The keys that their rows do not make, whose tags it marks. `key_values` has each of the key's columns.
    fn stored_keys(&mut self, key_values: &[Vec<Datum<'_>>]) -> Vec<Text<'a>> {
        let (mut stored, mut made) = (Vec::new(), Vec::new());
        for (&(key, row), tag) in self.keys.iter().zip(&mut self.tags) {
            if let Some(row) = row {
                let values = key_values.iter().map(|values| values[row]);
                if !values.clone().any(Datum::is_null) {
                    made.clear();
                    key::encode(values, &mut made);
                    if made == key {
                        continue;
                    }
                }
                *tag |= i64::from(ODD_KEY);
            }
            stored.push((key, key.len()));
        }
        stored
    }
}

impl<'a> RowCursor<'a> {
    /// Fails for a varint that is not spelled as it would be written again.
    #[inline(always)]
    fn take_varint(&mut self) -> Option<u64> {
        let before = self.rest;
        let value = varint::take(&mut self.rest).ok()?;
        let last = before.len().wrapping_sub(self.rest.len()).wrapping_sub(1);
        let is_odd = (last > 0) & (before[last] == 0) | (last == 9) & (before[last] > 1);
        (!is_odd).then_some(value)
    }

    #[inline(always)]
    fn take_text(&mut self) -> Option<Text<'a>> {
        let len = match self.rest {
            [len @ ..0x80, rest @ ..] => {
                self.rest = rest;
                usize::from(*len)
            }
            _ => self.take_varint()? as usize,
        };
        let text = (self.rest, len);
        self.rest = self.rest.get(len..)?;
        Some(text)
    }
}

impl ColumnWriter {
    /// For changes of so many bytes.
    pub fn with_capacity(size_bytes: usize) -> Self {
        Self { packed: Vec::with_capacity(size_bytes / 2), loose: Vec::with_capacity(size_bytes), ..Self::default() }
    }

    pub fn push_number(&mut self, number: usize) {
        varint::put(&mut self.packed, number as u64);
    }

    pub fn push_loose(&mut self, bytes: &[u8]) {
        self.loose.extend_from_slice(bytes);
    }

    /// The packed stream, the loose one, and where the columns of that end.
    pub fn finish(mut self) -> (Vec<u8>, Vec<u8>, Vec<usize>) {
        self.packed.extend_from_slice(&SLACK);
        (self.packed, self.loose, self.ends)
    }

    /// Adds the changes of these batches. Returns `None`, and is then of no more use, if some row is not of the schema.
    pub fn push_table(&mut self, schema: &Schema, batches: &[&Batch]) -> Option<()> {
        let classes = Vec::from_iter(schema.columns.iter().map(|column| column.ty.class()));
        let key_columns = Vec::from_iter(schema.key.iter().filter_map(|&id| schema.index_of(id)));
        self.push_number(classes.len());
        for class in &classes {
            self.packed.push(CLASSES.iter().position(|it| it == class)? as u8);
        }
        self.push_number(key_columns.len());
        key_columns.iter().for_each(|&index| self.push_number(index));

        let mut framing = Framing::of(batches, classes.len())?;
        let (tags_at, rows) = (self.packed.len(), &mut framing.rows);
        let mut key_values = vec![Vec::new(); key_columns.len()];
        let (mut present, mut texts) = (Vec::new(), Vec::new());
        for (index, &class) in classes.iter().enumerate() {
            if let Some(place) = key_columns.iter().position(|&column| column == index) {
                key_values[place] = rows.iter().map(|row| peek(row, index, class)).collect::<Option<_>>()?;
            }
            let has_nulls = framing.nulls[index / 8] >> (index % 8) & 1 != 0;
            self.push_column(rows, index, class, has_nulls, &mut present, &mut texts)?;
            self.ends.push(self.loose.len());
        }
        if rows.iter().any(|row| row.rest.len() != row.bytes_after_row) {
            return None;
        }
        // The tags are known only now, but a reader needs them first.
        let (keys, mut tags) = (framing.stored_keys(&key_values), Vec::new());
        PackedInts::write(&framing.tags, &mut tags);
        self.packed.splice(tags_at..tags_at, tags);
        PackedInts::write(&framing.versions, &mut self.packed);
        self.push_texts(&keys);
        self.push_texts(&framing.named);
        Some(())
    }

    fn push_column<'a>(
        &mut self,
        rows: &mut [RowCursor<'a>],
        index: usize,
        class: Class,
        has_nulls: bool,
        present: &mut Vec<u8>,
        texts: &mut Vec<Text<'a>>,
    ) -> Option<()> {
        let (byte, bit, all) = (index / 8, 1 << (index % 8), rows.len());
        let has_value = move |row: &RowCursor<'_>| row.nulls[byte] & bit == 0;
        let count = if has_nulls { rows.iter().filter(|row| has_value(row)).count() } else { all };
        self.push_number(count);
        if 0 < count && count < all {
            present.clear();
            present.extend(
                rows.chunks(8).map(|rows| rows.iter().rfold(0, |bits, it| bits << 1 | u8::from(has_value(it)))),
            );
            self.packed.extend_from_slice(present);
        }
        let rows = rows.iter_mut().filter(|row| count == all || has_value(row));
        match class {
            Class::Int => {
                self.ints.resize(count, 0);
                for (int, row) in self.ints.iter_mut().zip(rows) {
                    *int = varint::unzigzag(row.take_varint()?);
                }
                PackedInts::write(&self.ints, &mut self.packed);
            }
            Class::Float => {
                for row in rows {
                    self.loose.extend_from_slice(&varint::take_array::<8>(&mut row.rest).ok()?);
                }
            }
            Class::Decimal => {
                let start = self.loose.len();
                self.ints.clear();
                for row in rows {
                    let bytes = varint::take_array(&mut row.rest).ok()?;
                    self.ints.extend(i64::try_from(i128::from_le_bytes(bytes)));
                    self.loose.extend_from_slice(&bytes);
                }
                self.push_number(usize::from(self.ints.len() < count));
                if self.ints.len() == count {
                    self.loose.truncate(start);
                    PackedInts::write(&self.ints, &mut self.packed);
                }
            }
            Class::Bytes | Class::Numeric => {
                texts.resize(count, (&[], 0));
                for (text, row) in texts.iter_mut().zip(rows) {
                    *text = row.take_text()?;
                }
                self.push_texts(texts);
            }
        }
        Some(())
    }

    fn push_texts(&mut self, texts: &[Text<'_>]) {
        let spelling_at = self.packed.len();
        let words = self.find_words(texts);
        self.packed.push(if words.is_some() { HAS_DICTIONARY } else { 0 });
        if let Some(words) = &words {
            self.push_number(words.len());
            PackedInts::write(&self.ints, &mut self.packed);
        }
        let (texts, start) = (words.as_deref().unwrap_or(texts), self.loose.len());
        self.ints.clear();
        self.ints.extend(texts.iter().map(|&(_, len)| len as i64));
        PackedInts::write(&self.ints, &mut self.packed);
        texts.iter().for_each(|&(bytes, len)| self.loose.extend_from_slice(&bytes[..len]));
        let added = &self.loose[start..];
        if added.len() > MIN_HEX_BYTES * texts.len()
            && let Some(pairs) = hex_pairs(added)
        {
            self.packed[spelling_at] |= IS_HEX;
            self.loose.truncate(start);
            self.loose.extend_from_slice(&pairs);
        }
    }

    /// The distinct texts, if they are short and few. Each text's code is then in `ints`.
    fn find_words<'a>(&mut self, texts: &[Text<'a>]) -> Option<Vec<Text<'a>>> {
        let mut words = Vec::new();
        self.dictionary.clear();
        self.ints.resize(texts.len(), 0);
        for (code, &(bytes, len)) in self.ints.iter_mut().zip(texts) {
            if len > SHORT_WORD_BYTES {
                return None;
            }
            let word = short_word(bytes, len);
            *code = match self.dictionary.get(&word) {
                Some(&code) => code,
                None if 2 * words.len() >= texts.len() => return None,
                None => {
                    words.push((bytes, len));
                    *self.dictionary.entry(word).or_insert(words.len() as i64 - 1)
                }
            };
        }
        (!words.is_empty()).then_some(words)
    }
}

/// The row's next value, which is of its `index`th column.
#[inline]
fn peek<'a>(row: &RowCursor<'a>, index: usize, class: Class) -> Option<Datum<'a>> {
    crate::row::RowReader::resume(row.nulls, row.rest).next(index, class).ok()
}

/// Two digits to a byte, if there are only lower-case hexadecimal digits.
fn hex_pairs(digits: &[u8]) -> Option<Vec<u8>> {
    let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6);
    // The inner loop has no early exit, so that it is vectorised.
    if !digits.chunks(256).all(|some| some.iter().fold(true, |all, &byte| all & is_digit(byte))) {
        return None;
    }
    let value = |digit: u8| (digit & 15).wrapping_add(if digit > b'9' { 9 } else { 0 });
    let (pairs, odd) = digits.as_chunks();
    let mut packed = Vec::with_capacity(digits.len().div_ceil(2));
    packed.extend(pairs.iter().map(|&[high, low]| value(high) << 4 | value(low)));
    packed.extend(odd.iter().map(|&high| value(high) << 4));
    Some(packed)
}
