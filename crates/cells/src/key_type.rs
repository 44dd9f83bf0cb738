//! Keys to and from Arrow. Every value is held as an integer or as a word of bytes, which sorts as the value does.
//!
//! Nothing is lost on the way. So `1.0` and `1.00` are two keys, and so are the two zeros of a float.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, Decimal128Array, Int64Array, UInt32Array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{CastOptions, cast_with_options, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use silt_core::numeric::key_of;
use silt_core::{Error, Result, Value};

use crate::key_column::{CodedKey, KeyDomain, numbered};

/// Any integer of so many digits fits in 64 bits.
const NARROW_DIGITS: u8 = 18;

#[derive(Clone, Copy, Debug, PartialEq)]
enum KeyForm {
    Integer,
    Float,
    NarrowDecimal,
    WideDecimal,
    Bytes,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct KeyType {
    pub arrow: DataType,
    form: KeyForm,
}

/// A place between two values of a key: just before this integer or word.
#[derive(Clone, Debug)]
pub(crate) enum KeyCut {
    Integer(i128),
    Word(Vec<u8>),
}

impl KeyType {
    pub fn of(arrow: &DataType) -> Result<Self> {
        use DataType::*;
        let form = match arrow {
            Null | Boolean | Date32 | Time64(_) | Timestamp(..) | Duration(_) => KeyForm::Integer,
            _ if arrow.is_integer() => KeyForm::Integer,
            Float32 | Float64 => KeyForm::Float,
            Decimal128(..=NARROW_DIGITS, _) => KeyForm::NarrowDecimal,
            Decimal128(..) => KeyForm::WideDecimal,
            Utf8 | Utf8View | LargeUtf8 | Binary | BinaryView | LargeBinary | FixedSizeBinary(_) => KeyForm::Bytes,
            _ => return Err(Error::unsupported(format!("a rollup cannot have a key of the type {arrow}"))),
        };
        Ok(Self { arrow: arrow.clone(), form })
    }

    pub fn has_words(&self) -> bool {
        matches!(self.form, KeyForm::WideDecimal | KeyForm::Bytes)
    }

    pub fn encode(&self, array: &ArrayRef) -> Result<CodedKey> {
        let array = &cast(array, &self.arrow)?;
        let integers: Int64Array = match self.form {
            KeyForm::Integer => cast(array, &DataType::Int64)?.as_primitive().clone(),
            KeyForm::Float => {
                let floats = cast(array, &DataType::Float64)?;
                floats.as_primitive::<Float64Type>().unary(|float| in_float_order(float.to_bits() as i64))
            }
            KeyForm::NarrowDecimal => {
                array.as_primitive::<Decimal128Type>().try_unary(i64::try_from).map_err(Error::internal)?
            }
            KeyForm::WideDecimal => {
                let (decimals, numbers) = numbered(array.as_primitive::<Decimal128Type>().values(), array.nulls());
                let words = Vec::from_iter(decimals.into_iter().map(word_of_decimal));
                return CodedKey::of_words(words.iter().map(|word| &word[..]).collect(), &numbers);
            }
            KeyForm::Bytes => return encode_views(cast(array, &DataType::BinaryView)?.as_binary_view()),
        };
        Ok(CodedKey::of_integers(&integers))
    }

    pub fn decode(&self, key: &CodedKey) -> Result<ArrayRef> {
        let CodedKey { domain, has_nulls, .. } = key;
        let codes = key.wide_codes();
        let values = match domain {
            _ if domain.len() == 0 => return Ok(new_null_array(&self.arrow, codes.len())),
            KeyDomain::Span { first, .. } => codes.iter().map(|&code| first.wrapping_add(code.into())).collect(),
            KeyDomain::Integers(all) => codes.iter().map(|&code| *all.get(code as usize).unwrap_or(&0)).collect(),
            KeyDomain::Words(words) => {
                let words = words.iter().map(Some).chain([None]);
                let values = if self.form == KeyForm::WideDecimal {
                    let decimals = words.map(|word| word.map(decimal_of_word).transpose());
                    Arc::new(decimals.collect::<Result<Decimal128Array>>()?.with_data_type(self.arrow.clone()))
                } else {
                    cast(&words.collect::<BinaryArray>(), &self.arrow)?
                };
                return take(&values, &UInt32Array::from(codes), None).map_err(Error::internal);
            }
        };
        let null = domain.len();
        let nulls = || NullBuffer::new(BooleanBuffer::collect_bool(codes.len(), |cell| codes[cell] != null));
        let integers = Int64Array::new(values, has_nulls.then(nulls));
        match self.form {
            KeyForm::Float => {
                cast(&integers.unary::<_, Float64Type>(|bits| f64::from_bits(in_float_order(bits) as u64)), &self.arrow)
            }
            KeyForm::NarrowDecimal => {
                Ok(Arc::new(integers.unary::<_, Decimal128Type>(i128::from).with_data_type(self.arrow.clone())))
            }
            _ => cast(&integers, &self.arrow),
        }
    }

    /// The cut just before all the keys that are equal to `value`, or just after them.
    pub fn cut(&self, value: &Value, is_after: bool) -> Result<KeyCut> {
        let integer = |integer: i128| KeyCut::Integer(integer.saturating_add(is_after.into()));
        let word = |word: &[u8], beyond: &[u8]| KeyCut::Word([word, if is_after { beyond } else { &[] }].concat());
        Ok(match (self.form, value) {
            (KeyForm::Integer, &Value::Int(int)) => integer(int.into()),
            (KeyForm::Float, Value::Float(float)) => integer(in_float_order(float.to_bits() as i64).into()),
            (KeyForm::NarrowDecimal, &Value::Decimal(decimal)) => integer(decimal),
            (KeyForm::WideDecimal, &Value::Decimal(decimal)) => word(&word_of_decimal(decimal), &[0]),
            (KeyForm::Bytes, Value::Bytes(bytes)) => word(bytes, &[0]),
            // A number's key is followed by its scale, in three bytes at most.
            (KeyForm::Bytes, Value::Numeric(number)) => word(key_of(number), &[u8::MAX; 4]),
            _ => return Err(Error::internal(format!("a key of the type {} has a bound of another", self.arrow))),
        })
    }
}

/// Rows are told apart by their views, so only one word is read for each that differs.
fn encode_views(array: &BinaryViewArray) -> Result<CodedKey> {
    let (views, numbers) = numbered::<i128>(bytemuck::cast_slice(array.views()), array.nulls());
    let views: Vec<u128> = bytemuck::cast_vec(views);
    let words = BinaryViewArray::try_new(views.into(), array.data_buffers().to_vec(), None).map_err(Error::internal)?;
    CodedKey::of_words(words.iter().flatten().collect(), &numbers)
}

/// A value that the other type cannot hold is an error, and never a null.
fn cast(array: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() }).map_err(Error::internal)
}

/// Makes a float's bits sort in its total order. It is its own inverse.
fn in_float_order(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn word_of_decimal(decimal: i128) -> [u8; 16] {
    (decimal ^ i128::MIN).to_be_bytes()
}

fn decimal_of_word(word: &[u8]) -> Result<i128> {
    Ok(i128::from_be_bytes(word.try_into().map_err(Error::corrupt)?) ^ i128::MIN)
}
