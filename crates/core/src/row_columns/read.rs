//! Opens tables by column. Damage gives `None` here, so that nothing which reads a column later has to check anything.

use std::sync::Arc;

use bytes::Bytes;

use super::column::{ColumnValues, PresentRows, Texts};
use super::{
    ACTION_BITS, CLASSES, ColumnBatch, HAS_DICTIONARY, IS_HEX, ODD_KEY, PackedInts, RowColumn, RowColumns, VERSIONED,
};
use crate::change::{Action, Batch, Change, DELETE, HINTED_MERGE, MERGE, UPSERT};
use crate::{Class, Datum, key, varint};

/// A tag, a key of one integer, and a row's number.
const USUAL_OUTLINE_BYTES: usize = 16;

/// The two streams of a [`ColumnWriter`](super::ColumnWriter), and what is left of each.
pub struct ColumnReader<'a> {
    packed: &'a Bytes,
    loose: &'a Bytes,
    packed_rest: &'a [u8],
    loose_rest: &'a [u8],
}

/// The changes to one table, which are taken a batch at a time.
pub struct PackedChanges {
    columns: Arc<RowColumns>,
    key_columns: Vec<usize>,
    tags: std::vec::IntoIter<u8>,
    versions: PackedInts,
    keys: Texts,
    named: Texts,
    taken: FieldCounts,
}

#[derive(Default)]
struct FieldCounts {
    rows: usize,
    versions: usize,
    keys: usize,
    named: usize,
}

impl FieldCounts {
    #[inline]
    fn add(&mut self, tag: u8) {
        let action = tag & ACTION_BITS;
        self.rows += usize::from(action != DELETE) + usize::from(action == HINTED_MERGE);
        self.versions += usize::from(tag & VERSIONED != 0);
        self.keys += usize::from(has_key(tag));
        self.named += usize::from(action >= MERGE);
    }
}

fn has_key(tag: u8) -> bool {
    tag & ACTION_BITS == DELETE || tag & ODD_KEY != 0
}

impl<'a> ColumnReader<'a> {
    pub fn new(packed: &'a Bytes, loose: &'a Bytes) -> Self {
        Self { packed, loose, packed_rest: packed, loose_rest: loose }
    }

    pub fn take_number(&mut self) -> Option<usize> {
        usize::try_from(varint::take(&mut self.packed_rest).ok()?).ok()
    }

    pub fn take_loose(&mut self, size_bytes: usize) -> Option<Bytes> {
        Some(self.loose.slice_ref(self.loose_rest.split_off(..size_bytes)?))
    }

    /// The next table, which has so many changes.
    pub fn take_table(&mut self, changes: usize) -> Option<PackedChanges> {
        let classes = varint::take_bytes(&mut self.packed_rest).ok()?;
        let key_columns = (0..self.take_number()?).map(|_| self.take_number().filter(|&index| index < classes.len()));
        let key_columns = key_columns.collect::<Option<_>>()?;
        let (tags, mut counts) = (self.take_ints(changes)?, FieldCounts::default());
        let tags = Vec::from_iter((0..changes).map(|index| tags.get(index) as u8));
        tags.iter().for_each(|&tag| counts.add(tag));
        let columns = classes.iter().map(|&class| self.take_column(*CLASSES.get(usize::from(class))?, counts.rows));
        let columns: Vec<_> = columns.collect::<Option<_>>()?;
        let longest =
            |it: &RowColumn| if let ColumnValues::Texts(texts) = &it.values { texts.longest_bytes } else { 0 };
        Some(PackedChanges {
            columns: Arc::new(RowColumns { most_text_bytes: columns.iter().map(longest).sum(), columns }),
            key_columns,
            tags: tags.into_iter(),
            versions: self.take_ints(counts.versions)?,
            keys: self.take_texts(counts.keys)?,
            named: self.take_texts(counts.named)?,
            taken: FieldCounts::default(),
        })
    }

    fn take_ints(&mut self, count: usize) -> Option<PackedInts> {
        PackedInts::read(self.packed, &mut self.packed_rest, count)
    }

    fn take_column(&mut self, class: Class, rows: usize) -> Option<RowColumn> {
        let count = self.take_number().filter(|&count| count <= rows)?;
        let present = match count {
            _ if count == rows => None,
            0 => Some(Vec::new()),
            _ => Some(self.take_present(rows, count)?),
        };
        let values = match class {
            Class::Int => ColumnValues::Ints(self.take_ints(count)?),
            Class::Float => ColumnValues::Floats(self.take_loose(count * size_of::<f64>())?),
            Class::Decimal => match self.take_number()? {
                0 => ColumnValues::Ints(self.take_ints(count)?),
                _ => ColumnValues::Decimals(self.take_loose(count * size_of::<i128>())?),
            },
            Class::Bytes | Class::Numeric => ColumnValues::Texts(self.take_texts(count)?),
        };
        Some(RowColumn { class, present, values })
    }

    fn take_present(&mut self, rows: usize, count: usize) -> Option<Vec<PresentRows>> {
        let mut total = 0;
        let present = Vec::from_iter(self.packed_rest.split_off(..rows.div_ceil(8))?.chunks(8).map(|bytes| {
            let bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
            total += bits.count_ones();
            PresentRows { bits, before: total - bits.count_ones() }
        }));
        (total as usize == count).then_some(present)
    }

    fn take_texts(&mut self, count: usize) -> Option<Texts> {
        let spelling = *self.packed_rest.split_off_first()?;
        let (mut codes, mut words) = (None, count);
        if spelling & HAS_DICTIONARY != 0 {
            words = self.take_number().filter(|&words| words <= count)?;
            let codes = codes.insert(self.take_ints(count)?);
            if (0..count).map(|index| codes.get(index) as u64).max() >= Some(words as u64) {
                return None;
            }
        }
        let (lengths, mut end, mut longest) = (self.take_ints(words)?, 0_u64, 0);
        let mut starts = Vec::with_capacity(words + 1);
        starts.push(0);
        starts.extend((0..words).map(|word| {
            let length = lengths.get(word) as u64;
            (end, longest) = (end.saturating_add(length), longest.max(length));
            end as u32
        }));
        let size_bytes = u32::try_from(end).ok()? as usize;
        let data = if spelling & IS_HEX != 0 {
            spell_hex(self.loose_rest.split_off(..size_bytes.div_ceil(2))?)
        } else {
            let data = self.loose.slice_ref(self.loose_rest);
            self.loose_rest.split_off(..size_bytes).map(|_| data)?
        };
        Some(Texts { codes, starts, data, longest_bytes: longest as usize })
    }
}

fn spell_hex(pairs: &[u8]) -> Bytes {
    let digit = |value: u8| value.wrapping_add(if value < 10 { b'0' } else { b'a' - 10 });
    let mut digits = vec![[0; 2]; pairs.len()];
    for (digits, &pair) in digits.iter_mut().zip(pairs) {
        *digits = [digit(pair >> 4), digit(pair & 15)];
    }
    digits.into_flattened().into()
}

impl PackedChanges {
    /// Gives a batch that has only its hashes so far the next changes, which as rows would have `changes_bytes`.
    ///
    /// A batch with partial updates is given as rows, because each of those is merged with a whole row.
    pub fn fill(&mut self, mut batch: Batch, changes_bytes: usize) -> Option<ColumnBatch> {
        let (mut outline, mut made_key) = (Vec::with_capacity(USUAL_OUTLINE_BYTES * batch.len()), Vec::new());
        let named_before = self.taken.named;
        for _ in 0..batch.len() {
            let (tag, taken) = (self.tags.next()?, &self.taken);
            let (number, columns) = (taken.rows as u32, &self.columns.columns);
            let key = if has_key(tag) {
                self.keys.get(taken.keys)
            } else {
                let values = self.key_columns.iter().map(|&index| columns[index].get(number));
                if values.clone().any(Datum::is_null) {
                    return None;
                }
                made_key.clear();
                key::encode(values, &mut made_key);
                &made_key
            };
            let (row, hint) = (&number.to_le_bytes()[..], &(number + 1).to_le_bytes()[..]);
            let action = match tag & ACTION_BITS {
                UPSERT => Action::Upsert { row },
                DELETE => Action::Delete,
                merge => {
                    Action::Merge { row, named: self.named.get(taken.named), hint: (merge != MERGE).then_some(hint) }
                }
            };
            let version = (tag & VERSIONED != 0).then(|| self.versions.get(taken.versions));
            Change { key, version, action }.encode(&mut outline);
            self.taken.add(tag);
        }
        let size_bytes = batch.size_bytes() + changes_bytes;
        batch.changes = outline.into();
        let batch = ColumnBatch { outline: batch, columns: Some(self.columns.clone()), size_bytes };
        Some(if self.taken.named == named_before { batch } else { Batch::from(batch).into() })
    }
}
