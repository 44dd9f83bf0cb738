//! Two bytes for each row of a wide vector of integers, which spare a scan from reading most of the wide codes.
//!
//! A scan waits for memory, so its time follows the bytes that it reads. A row's code in the sketch is its offset, shifted right and
//! clipped to 65,535. That keeps the order, so a range is tested on the sketch, and only rows on its edges need their true codes.
//! There are two kinds:
//!
//! ```text
//! clipped   amounts  1500  70000  1499     →  1500  65535  1499, and row 1 is an outlier     sums can use it too
//! coarse    times of several weeks, in no order     →  the top 16 bits of each
//! ```
//!
//! A sketch is derived from its vector, and is never stored or sent.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::buffer::ScalarBuffer;

use super::{Code, Codes, Values, Vector};
use crate::{BLOCK_ROWS, widest, with_codes};

const CLIP: u64 = u16::MAX as u64;
/// With more outliers than this, adding them one at a time would cost what the sketch saves.
const MAX_OUTLIERS: usize = 256;

#[derive(Debug)]
pub struct Sketch {
    shift: u32,
    /// The greatest offset.
    span: u64,
    codes: ScalarBuffer<u16>,
    clipped: Option<Clipped>,
}

#[derive(Debug)]
pub struct Clipped {
    /// It is equal to the original in all but the outliers.
    pub vector: Arc<Vector>,
    /// Their rows, in ascending order.
    pub outliers: Box<[u32]>,
}

/// The codes of the rows whose offsets lie in some range.
pub struct SketchedRange {
    /// Every row that has one of these codes is in the range. It may be empty.
    pub inside: RangeInclusive<i32>,
    /// A row that has one of these two may be in the range or not. No other row is.
    pub edges: [Option<u16>; 2],
}

impl Vector {
    /// The same vector, with a clipped sketch if it is a whole block of wide integers of which nearly all would fit in two bytes.
    #[must_use]
    pub fn with_clipped_sketch(self) -> Self {
        let Some((min, span, offsets)) = self.wide_integers() else { return self };
        let Some(outliers) = with_codes!(offsets, offsets => outliers_of(offsets)) else { return self };
        let codes = with_codes!(offsets, offsets => sketch_of(offsets, 0));
        let values = Values::Ints { min, max: min + CLIP as i64, offsets: Codes::U16(codes.clone()) };
        let clipped = Clipped { vector: Arc::new(Self::new(self.class, self.nulls.clone(), values)), outliers };
        Self { sketch: Some(Arc::new(Sketch { shift: 0, span, codes, clipped: Some(clipped) })), ..self }
    }

    /// As [`Self::with_clipped_sketch`], or failing that with a coarse one, if its codes have eight bytes and are in no order.
    #[must_use]
    pub fn with_any_sketch(self) -> Self {
        let this = self.with_clipped_sketch();
        let Some((_, span, Codes::U64(offsets))) = this.wide_integers().filter(|_| !this.is_sorted()) else {
            return this;
        };
        let shift = span.ilog2() + 1 - u16::BITS;
        let sketch = Sketch { shift, span, codes: sketch_of(offsets, shift), clipped: None };
        Self { sketch: Some(Arc::new(sketch)), ..this }
    }

    pub fn sketch(&self) -> Option<&Sketch> {
        self.sketch.as_deref()
    }

    /// Its least value, its greatest offset and its codes, if it has no sketch yet and could gain by one.
    fn wide_integers(&self) -> Option<(i64, u64, &Codes)> {
        let Values::Ints { min, max, offsets } = &self.values else { return None };
        let span = max.abs_diff(*min);
        (span > CLIP && offsets.len() == BLOCK_ROWS as usize && self.sketch.is_none()).then_some((*min, span, offsets))
    }
}

impl Sketch {
    pub fn codes(&self) -> &[u16] {
        &self.codes
    }

    pub fn clipped(&self) -> Option<&Clipped> {
        self.clipped.as_ref()
    }

    /// For the offsets `low..=high`, which must lie within the vector's.
    pub fn range(&self, low: u64, high: u64) -> SketchedRange {
        assert!(low <= high && high <= self.span, "the range is of the vector's own offsets");
        let code = |offset: u64| code_of(offset, self.shift);
        let lower = Some(code(low)).filter(|&edge| low > 0 && code(low - 1) == edge);
        let upper = Some(code(high)).filter(|&edge| high < self.span && code(high + 1) == edge);
        let first = i32::from(code(low)) + i32::from(lower.is_some());
        SketchedRange { inside: first..=i32::from(code(high)) - i32::from(upper.is_some()), edges: [lower, upper] }
    }

    pub(super) fn size_bytes(&self) -> usize {
        let clipped = self.clipped.as_ref().map_or(0, |it| size_of::<Vector>() + size_of_val(&*it.outliers));
        size_of::<Self>() + self.codes.inner().len() + clipped
    }
}

#[inline(always)]
fn code_of(offset: u64, shift: u32) -> u16 {
    (offset >> shift).min(CLIP) as u16
}

fn sketch_of<C: Code>(offsets: &[C], shift: u32) -> ScalarBuffer<u16> {
    let mut codes = vec![0; offsets.len()];
    widest(
        #[inline(always)]
        || {
            for (code, offset) in codes.iter_mut().zip(offsets) {
                *code = code_of(offset.wide(), shift);
            }
        },
    );
    codes.into()
}

/// Returns `None` as soon as there are too many, which for most wide columns is within their first few hundred rows.
fn outliers_of<C: Code>(offsets: &[C]) -> Option<Box<[u32]>> {
    let mut outliers = Vec::new();
    for (first, offsets) in (0..).step_by(64).zip(offsets.chunks(64)) {
        if offsets.iter().fold(0, |all, offset| all | offset.wide()) > CLIP {
            outliers.extend((first..).zip(offsets).filter(|(_, offset)| offset.wide() > CLIP).map(|(row, _)| row));
            if outliers.len() > MAX_OUTLIERS {
                return None;
            }
        }
    }
    Some(outliers.into())
}
