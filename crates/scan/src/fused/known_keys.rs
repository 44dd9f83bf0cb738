//! Remembers the groups of rows by their keys' codes, so that a joined table's texts are hashed once for each group.
//!
//! A report often groups by a customer's name, address and so on, which are too many keys for an array. But a joined table's
//! vectors are the same for every block, so their codes stand for the texts. Those codes, and any integer keys, are packed
//! into one number. Only a row whose number is new has its keys widened and hashed.

use std::sync::Arc;

use hashbrown::HashMap;
use silt_core::ColumnType;
use silt_part::vector::Values;
use silt_part::{Vector, arrow_type, with_codes};

use super::formula::{Frame, StoredColumn, code_at};

pub struct KnownKeys {
    fields: Vec<PackedField>,
    /// The group of each packed number that has come.
    pub groups: HashMap<u128, u32>,
}

/// The bits of one column in a packed number. They are all zero for a null.
struct PackedField {
    column: StoredColumn,
    shift: u32,
    /// The vector whose codes these are, if the column is a joined table's.
    joined: Option<Arc<Vector>>,
}

impl KnownKeys {
    /// Returns `None` unless some column is a joined table's text, and all of them fit in one number.
    pub fn new(columns: &[StoredColumn], vectors: &[Arc<Vector>]) -> Option<Self> {
        let (mut fields, mut shift) = (Vec::new(), 0);
        for &column in columns {
            let vector = &vectors[column.vector];
            let values = match vector.values() {
                Values::Ints { .. } if column.table == 0 => 1 << integer_bits(column.ty)?,
                _ if column.table == 0 => return None,
                Values::Ints { min, max, .. } => u128::from(max.abs_diff(*min)) + 1,
                Values::Dictionary { words, .. } => words.len() as u128,
                _ => vector.len() as u128,
            };
            fields.push(PackedField { column, shift, joined: (column.table > 0).then(|| vector.clone()) });
            shift += values.max(1).ilog2() + 1;
        }
        let is_text = |vector: &Arc<Vector>| matches!(vector.values(), Values::Dictionary { .. } | Values::Strings(_));
        let has_text = fields.iter().any(|field| field.joined.as_ref().is_some_and(is_text));
        (has_text && shift <= u128::BITS).then(|| Self { fields, groups: HashMap::new() })
    }

    /// Each row's number. Rows with equal numbers have equal keys. Returns `None` if the frame's vectors do not suit it.
    pub fn pack(&self, frame: &Frame) -> Option<Vec<u128>> {
        let mut packed = vec![0; frame.len()];
        for PackedField { column, shift, joined } in &self.fields {
            let (vector, rows) = frame.column(*column);
            match (joined, vector.values()) {
                (Some(joined), _) if !std::ptr::eq(&**joined, vector) => return None,
                (Some(_), Values::Ints { offsets: codes, .. } | Values::Dictionary { codes, .. }) => {
                    with_codes!(codes, codes => put(&mut packed, *shift, vector, rows, |row| code_at(codes, row)));
                }
                (Some(_), _) => put(&mut packed, *shift, vector, rows, u64::from),
                (None, Values::Ints { min, offsets, .. }) => {
                    let low_bits = u64::MAX >> (u64::BITS - integer_bits(column.ty)?);
                    with_codes!(offsets, offsets => put(&mut packed, *shift, vector, rows, |row| {
                        min.cast_unsigned().wrapping_add(code_at(offsets, row)) & low_bits
                    }));
                }
                (None, _) => return None,
            }
        }
        Some(packed)
    }

    pub fn size_bytes(&self) -> usize {
        self.groups.allocation_size()
    }
}

/// How many of the low bits of its integers tell the values of this type apart.
fn integer_bits(ty: ColumnType) -> Option<u32> {
    Some((arrow_type(ty).primitive_width()? as u32 * 8).min(u64::BITS))
}

#[inline(always)]
fn put(packed: &mut [u128], shift: u32, vector: &Vector, rows: &[u32], code: impl Fn(u32) -> u64) {
    for (packed, &row) in packed.iter_mut().zip(rows) {
        if !vector.is_null(row as usize) {
            *packed |= (u128::from(code(row)) + 1) << shift;
        }
    }
}
