//! From values, in whatever order a statement gives them, to encoded changes.
//!
//! Set each given column, then end the row. This is the loop under `COPY`, so it reuses all its buffers.

use std::sync::Arc;

use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder, Change, USUAL_FRAMING_BYTES};
use silt_core::error::SqlState;
use silt_core::numeric::SHORT_BYTES;
use silt_core::{Class, ColumnDefault, ColumnType, Datum, Error, KeyHash, RelationName, Result, Value, key, row};
use silt_sql::types::{TimeZone, input, round_seconds};

use super::assign::{self, OutputColumn};
use super::hidden_keys::HiddenKeys;
use crate::TxnSettings;
use crate::counters::BorrowedValues;
use crate::table_write::KeySelection;

/// The pseudo-column of `COPY` that makes a row a delete.
pub const DELETED: &str = "_deleted";

/// Most statements write a row or two, so growing a buffer from nothing would be much of their cost.
const USUAL_ROW_BYTES: usize = 256;

pub struct RowWriter {
    pub table: Arc<Table>,
    pub zone: TimeZone,
    key: Vec<usize>,
    version: Option<usize>,
    /// A column of the key, or the version column, that the rows leave out.
    left_out_identity: Option<usize>,
    /// The columns in which a null is refused.
    required: Vec<usize>,
    /// Left-out columns whose default differs from row to row, and values drawn for them in advance.
    pub drawn: Vec<(usize, Vec<Value>)>,
    /// A hidden key, and the columns that have sequences.
    pub generators: Vec<Generator>,
    /// The keys that came from a sequence, if any did.
    generated_keys: Option<KeySelection>,
    /// The columns that round seconds, each with its decimal places.
    rounded: Vec<(usize, u8)>,
    /// Whether some row's key has had a float that is `0` or `-0`.
    pub has_zero_in_key: bool,
    /// The `BPCHAR`s of an older table's key. They have no room for padding, since two values that are equal must be one key.
    trimmed: Vec<usize>,

    current: PartialRow,
    /// The values of constant defaults are set once, and their bytes stay at the front.
    kept_bytes: usize,
    scratch: Vec<u8>,
    key_bytes: Vec<u8>,
    row_bytes: Vec<u8>,

    batch: BatchBuilder,
    batch_bytes: usize,
    max_row_bytes: usize,
    pub rows_ended: u64,
}

/// Fills a column in the rows that want it to.
pub struct Generator {
    pub column: usize,
    /// If so, every row wants a value.
    is_left_out: bool,
    is_wanted: bool,
    pub supply: Option<Supply>,
}

pub enum Supply {
    HiddenKeys(HiddenKeys),
    Sequence(BorrowedValues),
}

impl Generator {
    #[inline]
    pub fn needs_supply(&self) -> bool {
        self.is_wanted
            && self.supply.as_ref().is_none_or(|it| matches!(it, Supply::Sequence(values) if values.is_empty()))
    }
}

/// The row so far, in schema order.
struct PartialRow {
    values: Vec<RowValue>,
    bytes: Vec<u8>,
    /// Past this the row is too long, and takes no more values. One long value may be given to a thousand columns.
    max_bytes: usize,
}

#[derive(Clone, Copy)]
enum RowValue {
    Scalar(Datum<'static>),
    Bytes { start: usize, end: usize },
    Numeric { start: usize, end: usize },
}

impl PartialRow {
    #[inline]
    fn is_too_long(&self) -> bool {
        self.bytes.len() > self.max_bytes
    }

    #[inline(always)]
    fn set(&mut self, column: usize, datum: Datum<'_>) {
        self.values[column] = match datum {
            Datum::Null => RowValue::Scalar(Datum::Null),
            Datum::Int(int) => RowValue::Scalar(Datum::Int(int)),
            Datum::Float(float) => RowValue::Scalar(Datum::Float(float)),
            Datum::Decimal(decimal) => RowValue::Scalar(Datum::Decimal(decimal)),
            Datum::Numeric(encoded) if let Ok(short) = <[u8; SHORT_BYTES]>::try_from(encoded.as_bytes()) => {
                RowValue::Scalar(Datum::Numeric(short.into()))
            }
            Datum::Bytes(_) | Datum::Numeric(_) if self.is_too_long() => RowValue::Scalar(Datum::Null),
            Datum::Bytes(bytes) => {
                let start = self.bytes.len();
                self.bytes.extend_from_slice(bytes);
                RowValue::Bytes { start, end: self.bytes.len() }
            }
            Datum::Numeric(encoded) => {
                let start = self.bytes.len();
                self.bytes.extend_from_slice(encoded.as_bytes());
                RowValue::Numeric { start, end: self.bytes.len() }
            }
        };
    }

    #[inline]
    fn get(&self, column: usize) -> Datum<'_> {
        match self.values[column] {
            RowValue::Scalar(datum) => datum,
            RowValue::Bytes { start, end } => Datum::Bytes(&self.bytes[start..end]),
            RowValue::Numeric { start, end } => Datum::Numeric(self.bytes[start..end].into()),
        }
    }
}

impl RowWriter {
    /// `given` are the columns that every row will set. The others take their defaults.
    pub fn new(table: &Arc<Table>, given: &[usize], zone: &TimeZone, settings: &TxnSettings) -> Self {
        let schema = &table.schema;
        let count = schema.columns.len();
        let mut current = PartialRow {
            values: vec![RowValue::Scalar(Datum::Null); count],
            bytes: Vec::with_capacity(USUAL_ROW_BYTES),
            max_bytes: usize::MAX,
        };
        let mut drawn = Vec::new();
        // They usually come in the table's order.
        let is_given = |index: usize| given.get(index) == Some(&index) || given.contains(&index);
        for (index, column) in schema.columns.iter().enumerate().filter(|&(index, _)| !is_given(index)) {
            match &column.default {
                ColumnDefault::Constant(value) => current.set(index, value.as_datum()),
                ColumnDefault::Expression(_) => drawn.push((index, Vec::new())),
                ColumnDefault::OldSequence(_) | ColumnDefault::Counter(_) => {}
            }
        }
        let is_generated = |&index: &usize| {
            (index + 1 == count && schema.has_hidden_key()) || schema.columns[index].counter().is_some()
        };
        let generator = |column| {
            let is_left_out = !given.contains(&column);
            Generator { column, is_left_out, is_wanted: is_left_out, supply: None }
        };
        let rounding = |index: usize| Some((index, schema.columns[index].second_digits.filter(|&digits| digits < 6)?));
        let mut rounded = Vec::from_iter((0..count).filter_map(rounding));
        // A constant default is rounded once, because its bytes must stay at the front. If that fails, so will each row.
        rounded.retain(|&(index, digits)| {
            let is_constant =
                !given.contains(&index) && matches!(schema.columns[index].default, ColumnDefault::Constant(_));
            match round_seconds(schema.columns[index].ty, current.get(index), digits) {
                Ok(value) if is_constant => current.set(index, value.as_datum()),
                _ => return true,
            }
            false
        });
        current.max_bytes = current.bytes.len() + 2 * settings.max_row_bytes;
        let key = Vec::from_iter(schema.key.iter().filter_map(|&id| schema.index_of(id)));
        let mut required = Vec::from_iter(0..count);
        required.retain(|&index| !schema.columns[index].nullable);
        Self {
            table: table.clone(),
            zone: zone.clone(),
            trimmed: key.iter().copied().filter(|&index| schema.columns[index].ty == ColumnType::BPCHAR).collect(),
            key,
            has_zero_in_key: false,
            version: schema.version_column.and_then(|id| schema.index_of(id)),
            left_out_identity: (schema.key.iter().chain(&schema.version_column))
                .filter_map(|&id| schema.index_of(id))
                .find(|index| !given.contains(index)),
            required,
            drawn,
            generators: (0..count).filter(is_generated).map(generator).collect(),
            generated_keys: None,
            rounded,
            kept_bytes: current.bytes.len(),
            current,
            scratch: Vec::new(),
            key_bytes: Vec::new(),
            row_bytes: Vec::with_capacity(USUAL_ROW_BYTES),
            batch: BatchBuilder::default(),
            batch_bytes: settings.batch_bytes,
            max_row_bytes: settings.max_row_bytes,
            rows_ended: 0,
        }
    }

    /// Lets these columns be null after all, in rows that are only proposed.
    pub fn excuse(&mut self, columns: &[usize]) {
        self.required.retain(|column| !columns.contains(column));
    }

    /// The datum must be of the column's type.
    #[inline(always)]
    pub fn set(&mut self, column: usize, datum: Datum<'_>) {
        self.current.set(column, datum);
    }

    /// What the present row has so far.
    pub fn value(&self, column: usize) -> Datum<'_> {
        self.current.get(column)
    }

    #[inline]
    pub fn set_text(&mut self, column: usize, text: &[u8]) -> Result<()> {
        match input::text(self.table.schema.columns[column].ty, text, &self.zone, &mut self.scratch) {
            Ok(datum) => self.current.set(column, datum),
            Err(error) => return Err(self.at(Some(column), error)),
        }
        Ok(())
    }

    #[inline]
    pub fn set_binary(&mut self, column: usize, bytes: &[u8]) -> Result<()> {
        match input::binary(self.table.schema.columns[column].ty, bytes, &mut self.scratch) {
            Ok(datum) => self.current.set(column, datum),
            Err(error) => return Err(self.at(Some(column), error)),
        }
        Ok(())
    }

    pub fn set_from(&mut self, column: usize, from: ColumnType, datum: Datum<'_>) -> Result<()> {
        match assign::value(from, datum, self.table.schema.columns[column].ty, &self.zone, &mut self.scratch) {
            Ok(datum) => self.current.set(column, datum),
            Err(error) => return Err(self.at(Some(column), error)),
        }
        Ok(())
    }

    /// Sets the value that a query has given for one of its rows.
    pub fn set_output(&mut self, column: usize, output: &OutputColumn, row: usize) -> Result<()> {
        self.set_from(column, output.ty, output.values.get(row))
    }

    /// Sets a value that claims to be of the column's type, but comes from outside and so must be checked. An interval or an
    /// array is given as its text.
    pub fn set_checked(&mut self, column: usize, datum: Datum<'_>) -> Result<()> {
        let ty = self.table.schema.columns[column].ty;
        match (datum, ty.class(), ty) {
            (Datum::Bytes(bytes), _, ColumnType::Bytea | ColumnType::Uuid) => self.set_binary(column, bytes),
            (Datum::Int(nanos), _, ColumnType::Time) => self.set_binary(column, &nanos.div_euclid(1000).to_be_bytes()),
            (Datum::Bytes(text), Class::Bytes, _) => self.set_text(column, text),
            (Datum::Numeric(encoded), Class::Numeric, _) => {
                let number = encoded.decode().map_err(|error| self.at(Some(column), error))?;
                self.set_from(column, ty, Value::from(&number).as_datum())
            }
            (Datum::Float(_), Class::Float, _) => self.set_from(column, ColumnType::Double, datum),
            (Datum::Int(..0 | 2..), _, ColumnType::Boolean) => self.set_from(column, ColumnType::BigInt, datum),
            (Datum::Null, ..) | (Datum::Int(_), Class::Int, _) | (Datum::Decimal(_), Class::Decimal, _) => {
                self.set_from(column, ty, datum)
            }
            _ => {
                Err(self
                    .at(Some(column), Error::invalid(SqlState::DATATYPE_MISMATCH, format!("the value is not a {ty}"))))
            }
        }
    }

    /// Ends the row as an upsert. Its key is then [`Self::last_key`].
    pub fn upsert(&mut self) -> Result<()> {
        for (column, values) in &mut self.drawn {
            self.current.set(*column, values.pop().expect("defaults are drawn before each row").as_datum());
        }
        let is_key_generated = !self.generators.is_empty() && self.fill_generated()?;
        let is_padded = |column: &&usize| matches!(self.current.get(**column), Datum::Bytes([.., b' ']));
        if let Some(&column) = self.trimmed.iter().find(is_padded) {
            let refusal = Error::unsupported("a BPCHAR in a primary key cannot keep its trailing spaces");
            return Err(self.at(Some(column), refusal.with_hint("Change its type to CHAR(n) or TEXT.")));
        }
        self.round()?;
        self.refuse_nulls(self.required.iter().copied())?;
        self.row_bytes.clear();
        row::encode((0..self.current.values.len()).map(|column| self.current.get(column)), &mut self.row_bytes);
        self.end_row(false)?;
        if is_key_generated
            && let KeySelection::Only(hashes) = self.generated_keys.get_or_insert_with(|| KeySelection::Only([].into()))
        {
            hashes.insert(KeyHash::of(&self.key_bytes));
        }
        Ok(())
    }

    /// Asks for the next value of a column's sequence, or for a new hidden key, in the present row.
    pub fn generate(&mut self, column: usize) {
        let generator = self.generators.iter_mut().find(|generator| generator.column == column);
        generator.expect("only a hidden key or a column with a sequence is generated").is_wanted = true;
    }

    /// Returns whether a part of the key came from a sequence.
    fn fill_generated(&mut self) -> Result<bool> {
        let mut is_key_generated = false;
        for generator in self.generators.iter_mut().filter(|generator| generator.is_wanted) {
            let column = generator.column;
            generator.is_wanted = generator.is_left_out;
            match generator.supply.as_mut().expect("a refill comes before a row that needs one") {
                Supply::HiddenKeys(keys) => self.current.set(column, Datum::Bytes(&keys.take())),
                Supply::Sequence(values) => {
                    let name = &self.table.schema.columns[column].name;
                    let located = |error| locate(&self.table.name, Some(name), self.rows_ended + 1, error);
                    self.current.set(column, Datum::Int(values.take().map_err(located)?));
                    is_key_generated |= self.key.contains(&column);
                    if generator.is_left_out && self.key.contains(&column) {
                        self.generated_keys = Some(KeySelection::All);
                    }
                }
            }
        }
        Ok(is_key_generated)
    }

    pub fn take_generated_keys(&mut self) -> Option<KeySelection> {
        self.generated_keys.take()
    }

    /// It comes first at the end of any row, so it also refuses one that has lost values.
    #[inline]
    fn round(&mut self) -> Result<()> {
        if self.current.is_too_long() {
            return Err(self.too_long());
        }
        for &(column, digits) in &self.rounded {
            let rounded = round_seconds(self.table.schema.columns[column].ty, self.current.get(column), digits);
            let rounded = rounded.map_err(|error| self.at(Some(column), error))?;
            self.current.set(column, rounded.as_datum());
        }
        self.has_zero_in_key |= self.key.iter().any(|&column| matches!(self.current.get(column), Datum::Float(0.0)));
        for &column in &self.trimmed {
            if let RowValue::Bytes { start, end } = &mut self.current.values[column] {
                *end = *start + input::unpadded(&self.current.bytes[*start..*end]).len();
            }
        }
        Ok(())
    }

    /// Ends the row as a delete of its key.
    pub fn delete(&mut self) -> Result<()> {
        // A default would name a row, or a version of it, by chance.
        if let Some(column) = self.left_out_identity {
            return Err(self.null_in(column));
        }
        // These still have the defaults of an earlier row, whose bytes are gone.
        self.drawn.iter().for_each(|&(column, _)| self.current.set(column, Datum::Null));
        self.round()?;
        self.refuse_nulls(self.key.iter().copied().chain(self.version))?;
        self.row_bytes.clear();
        self.end_row(true)
    }

    #[inline]
    fn end_row(&mut self, is_delete: bool) -> Result<()> {
        self.key_bytes.clear();
        key::encode(self.key.iter().map(|&column| self.current.get(column)), &mut self.key_bytes);
        if self.key_bytes.len() + self.row_bytes.len() > self.max_row_bytes {
            return Err(self.too_long());
        }
        let version = self.version();
        let action = if is_delete { Action::Delete } else { Action::Upsert { row: &self.row_bytes } };
        self.batch.push(Change { key: &self.key_bytes, version, action });
        self.current.bytes.truncate(self.kept_bytes);
        self.rows_ended += 1;
        Ok(())
    }

    #[inline]
    fn refuse_nulls(&self, mut columns: impl Iterator<Item = usize>) -> Result<()> {
        let null = columns.find(|&column| matches!(self.current.values[column], RowValue::Scalar(Datum::Null)));
        null.map_or(Ok(()), |column| Err(self.null_in(column)))
    }

    #[cold]
    fn null_in(&self, column: usize) -> Error {
        // These are PostgreSQL's words, which some tools look for.
        let name = &self.table.schema.columns[column].name;
        let message = format!("null value in column \"{name}\" violates not-null constraint");
        self.at(Some(column), Error::invalid(SqlState::NOT_NULL_VIOLATION, message))
    }

    /// Of the row so far.
    #[inline]
    pub fn version(&self) -> Option<i64> {
        if let Datum::Int(version) = self.current.get(self.version?) { Some(version) } else { None }
    }

    /// Ends the row as no change.
    pub fn skip(&mut self) {
        self.current.bytes.truncate(self.kept_bytes);
        self.generators.iter_mut().for_each(|generator| generator.is_wanted = generator.is_left_out);
    }

    pub fn last_key(&self) -> &[u8] {
        &self.key_bytes
    }

    /// Makes room for the rows that so many bytes of input are likely to become, or else the batch would grow by doubling.
    pub fn expect(&mut self, input_bytes: usize) {
        if input_bytes > 0 && self.batch.is_empty() {
            self.batch.reserve(input_bytes.min(self.batch_bytes) + USUAL_FRAMING_BYTES);
        }
    }

    pub fn is_full(&self) -> bool {
        self.batch.size_bytes() >= self.batch_bytes
    }

    /// If so, [`refill`](crate::defaults::refill) must be called before the next row.
    #[inline]
    pub fn needs_refill(&self) -> bool {
        self.is_full()
            || self.generators.iter().any(Generator::needs_supply)
            || self.drawn.iter().any(|(_, values)| values.is_empty())
    }

    pub fn take_batch(&mut self) -> Batch {
        std::mem::take(&mut self.batch).finish(self.table.id, self.table.schema.version)
    }

    pub fn too_long(&self) -> Error {
        self.at(None, too_long(self.max_row_bytes))
    }

    /// Says that the error is in the present row.
    #[cold]
    pub fn at(&self, column: Option<usize>, error: Error) -> Error {
        let name = column.map(|column| self.table.schema.columns[column].name.as_str());
        locate(&self.table.name, name, self.rows_ended + 1, error)
    }
}

pub fn too_long(max_row_bytes: usize) -> Error {
    Error::invalid(SqlState::LIMIT_EXCEEDED, format!("a row may have at most {max_row_bytes} bytes"))
}

pub fn locate(table: &RelationName, column: Option<&str>, row: u64, error: Error) -> Error {
    let column = column.map_or(String::new(), |name| format!(".{name}"));
    Error::new(error.kind, format!("{table}{column}, row {row}: {}; nothing was written", error.message))
}
