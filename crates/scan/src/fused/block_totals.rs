//! The counts, sums and extremes of one block in a few groups, which are told apart by the block's own codes.
//!
//! A [group array](super::group_array) can take any rows, but it pays for each several times over: to list it, to recode
//! its keys, and to add each of its values at full width. Here all that is paid once for each *cell*, which is a
//! combination of the keys' codes. The wanted rows of each column are first packed side by side, so that the arithmetic
//! is done many rows at a time. A row then costs one addition, because a cell's count and its sum share a word:
//!
//! ```text
//! status codes 2 0 2      amounts 1500 1499 1520, of at least 1499      cell 2 = (2 << 47) + 1 + 21
//! ```
//!
//! Where the cells are very few, nothing is packed, and each column is added up [where it lies](super::masked_rows).

use silt_part::vector::{Code, Codes};
use silt_part::{BLOCK_ROWS, with_codes};

use super::chain::FilteredBlock;
use super::masked_rows::{MaskedRows, distributes};
use super::simd::{CellSum, MAX_MASKED_CELLS, has_masks, widest};
use super::strip::{STRIP_ROWS, Strip, scatter, take_buffer};
use super::term::Term;

pub const MAX_CELLS: usize = 4096;
/// A cell costs about as much as is saved on this many rows.
const ROWS_PER_CELL: usize = 4;
/// Packing visits every row, so it is not worth it if fewer than one in this many are wanted.
const MAX_ROWS_PER_WANTED: usize = 32;
/// An addition must wait for the previous one to the same word, so successive rows use this many words in rotation.
const LANES: usize = 4;
const MAX_CELLS_IN_LANES: usize = 512;
/// With fewer rows than this for each cell, clearing and adding up its lanes would cost more than they save.
const MIN_ROWS_FOR_LANES: usize = 32;
/// Packing a column costs about as much as adding it up under this many masks.
const MASKS_PER_PACKING: usize = 4;
/// Adding a packed row to its cell costs about as much as adding any row under this many.
const MASKS_PER_PACKED_ROW: usize = 14;
/// The bits above these can count a whole block.
const SUM_BITS: u32 = 47;

/// One part of a cell's number.
pub struct Digit {
    pub codes: Codes,
    /// If the codes are those of a joined table: the block's join keys, and what makes one the place of its match.
    pub through: Option<(Codes, u32)>,
    /// Every code is less than this.
    pub radix: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reduction {
    Sum,
    Min,
    Max,
}

/// A term whose values in one block are few enough to be held as 32-bit offsets.
pub struct NarrowTerm<'a> {
    reduction: Reduction,
    term: &'a Term,
    least: i64,
}

impl<'a> NarrowTerm<'a> {
    pub fn new(reduction: Reduction, term: &'a Term, block: &FilteredBlock) -> Option<Self> {
        let (least, greatest) = term.bounds(&block.vectors)?;
        let span = u32::try_from(greatest.abs_diff(least)).ok()?;
        (u64::from(span) * (block.count() as u64) < 1 << SUM_BITS).then_some(Self { reduction, term, least })
    }
}

/// The totals of the last block. It is kept from one block to the next for the sake of its memory.
#[derive(Default)]
pub struct BlockTotals {
    /// For each measure: how it reduces, what its offsets are from, and a word for each lane of each cell.
    totals: Vec<(Reduction, i64, Vec<u64>)>,
    /// Which of those is a sum, and so has the counts.
    counting: usize,
    cells: usize,
    lanes: usize,
    row_cells: Vec<u32>,
    /// What each row of a strip gives to its word.
    row_values: Vec<u64>,
    spare: Vec<Vec<u32>>,
}

impl BlockTotals {
    /// Whether a block is worth adding up in this many cells.
    pub fn suits(block: &FilteredBlock, cells: usize) -> bool {
        let rows = block.mask.words().len() * 64;
        cells <= MAX_CELLS.min(block.count() / ROWS_PER_CELL)
            && rows <= (block.count() * MAX_ROWS_PER_WANTED).min(BLOCK_ROWS as usize)
    }

    /// Adds up the rows of the block's mask. The first digit varies fastest in a cell's number.
    pub fn add_up(&mut self, block: &FilteredBlock, digits: &[Digit], mut measures: Vec<NarrowTerm<'_>>) {
        self.cells = digits.iter().map(|digit| digit.radix).product();
        assert!(self.cells <= MAX_CELLS && block.count() <= BLOCK_ROWS as usize, "no total can overflow");
        let most_in_lanes = MAX_CELLS_IN_LANES.min(block.count() / MIN_ROWS_FOR_LANES);
        self.lanes = if (2..=most_in_lanes).contains(&self.cells) { LANES } else { 1 };
        self.counting = measures.iter().position(|it| it.reduction == Reduction::Sum).unwrap_or(measures.len());
        if self.counting == measures.len() {
            measures.push(NarrowTerm { reduction: Reduction::Sum, term: &Term::Constant(0), least: 0 });
        }
        self.totals.resize(measures.len(), (Reduction::Sum, 0, Vec::new()));
        for (measure, (reduction, least, words)) in measures.iter().zip(&mut self.totals) {
            *reduction = measure.reduction;
            *least = measure.least;
            words.clear();
            words.resize((self.cells * self.lanes).next_power_of_two(), measure.reduction.identity());
        }
        if self.add_under_masks(block, digits, &measures).is_some() {
            return;
        }
        widest(
            #[inline(always)]
            || {
                let mut strip = Strip::before(block);
                while strip.advance() {
                    self.add_strip(&strip, digits, &measures);
                }
            },
        );
    }

    /// Returns `None`, and has added nothing, if that cannot be done or would not pay.
    fn add_under_masks(&mut self, block: &FilteredBlock, digits: &[Digit], measures: &[NarrowTerm<'_>]) -> Option<()> {
        let words = block.mask.words();
        let pays =
            self.cells.saturating_sub(MASKS_PER_PACKING) * words.len() * 64 <= block.count() * MASKS_PER_PACKED_ROW;
        let are_sums = measures.iter().all(|it| it.reduction == Reduction::Sum && distributes(it.term, block));
        if !(has_masks() && self.cells <= MAX_MASKED_CELLS && pays && are_sums) {
            return None;
        }
        let digits = digits.iter().filter(|digit| digit.radix > 1).map(|digit| match (&digit.codes, &digit.through) {
            (Codes::U8(codes), None) => Some((&codes[..], digit.radix as u8)),
            _ => None,
        });
        let masked = MaskedRows::new(block, &digits.collect::<Option<Vec<_>>>()?);
        for (measure, (.., words)) in measures.iter().zip(&mut self.totals) {
            for (cell, CellSum { rows, sum }) in masked.sums(measure.term).into_iter().enumerate().take(self.cells) {
                words[cell * self.lanes] = rows << SUM_BITS | sum.wrapping_sub(rows.wrapping_mul(measure.least as u64));
            }
        }
        Some(())
    }

    #[inline(always)]
    fn add_strip(&mut self, strip: &Strip<'_>, digits: &[Digit], measures: &[NarrowTerm<'_>]) {
        let mut buffer = take_buffer(&mut self.spare);
        if self.cells > 1 {
            self.find_cells(strip, digits, &mut buffer);
        }
        for (measure, (.., words)) in measures.iter().zip(&mut self.totals) {
            let shift = strip.evaluate(measure.term, &mut buffer, &mut self.spare).wrapping_sub(measure.least as u32);
            let count = u64::from(measure.reduction == Reduction::Sum) << SUM_BITS;
            self.row_values.resize(STRIP_ROWS + 64, 0);
            let (cells, room) = (&self.row_cells[..], &mut self.row_values[..strip.rows]);
            let values = buffer[..strip.rows].iter().map(|value| u64::from(value.wrapping_add(shift)) | count);
            match measure.reduction {
                Reduction::Sum => reduce(words, cells, values, room, u64::wrapping_add),
                Reduction::Min => reduce(words, cells, values, room, u64::min),
                Reduction::Max => reduce(words, cells, values, room, u64::max),
            }
        }
        self.spare.push(buffer);
    }

    /// Sets `row_cells` to the word of each row: its cell's first, plus its lane.
    #[inline(always)]
    fn find_cells(&mut self, strip: &Strip<'_>, digits: &[Digit], buffer: &mut [u32]) {
        let mut stride = self.lanes as u32;
        self.row_cells.resize(STRIP_ROWS + 64, 0);
        let row_cells = &mut self.row_cells[..strip.rows];
        for (row, cell) in row_cells.iter_mut().enumerate() {
            *cell = row as u32 & (stride - 1);
        }
        for digit in digits.iter().filter(|digit| digit.radix > 1) {
            strip.pack(digit.through.as_ref().map_or(&digit.codes, |(keys, _)| keys), buffer);
            let packed = &mut buffer[..strip.rows];
            if let Some((_, shift)) = digit.through {
                with_codes!(&digit.codes, codes => look_up(packed, shift, codes));
            }
            for (cell, code) in row_cells.iter_mut().zip(packed) {
                *cell = cell.wrapping_add(code.wrapping_mul(stride));
            }
            stride *= digit.radix as u32;
        }
    }

    /// The cells that have rows, each with how many.
    pub fn occupied(&self) -> impl Iterator<Item = (usize, i64)> {
        let rows = |cell| (self.word(self.counting, cell) >> SUM_BITS) as i64;
        (0..self.cells).map(move |cell| (cell, rows(cell))).filter(|&(_, rows)| rows > 0)
    }

    /// The sum or the extreme of a measure, in a cell that has rows.
    pub fn total(&self, measure: usize, cell: usize) -> i64 {
        let word = self.word(measure, cell);
        match self.totals[measure] {
            (Reduction::Sum, least, _) => {
                least.wrapping_mul((word >> SUM_BITS) as i64).wrapping_add_unsigned(word % (1 << SUM_BITS))
            }
            (Reduction::Min | Reduction::Max, least, _) => least.wrapping_add_unsigned(word),
        }
    }

    #[inline]
    fn word(&self, measure: usize, cell: usize) -> u64 {
        let (reduction, _, words) = &self.totals[measure];
        let lanes = words[cell * self.lanes..][..self.lanes].iter().copied();
        match reduction {
            Reduction::Sum => lanes.sum(),
            Reduction::Min => lanes.fold(u64::MAX, u64::min),
            Reduction::Max => lanes.fold(0, u64::max),
        }
    }
}

impl Reduction {
    fn identity(self) -> u64 {
        if self == Self::Min { u64::MAX } else { 0 }
    }
}

/// `words` has a length that is a power of two. If that is one, `cells` is not used. `room` has a place for each value.
#[inline(always)]
fn reduce(
    words: &mut [u64],
    cells: &[u32],
    values: impl Iterator<Item = u64>,
    room: &mut [u64],
    by: impl Fn(u64, u64) -> u64,
) {
    if let [only] = words {
        let mut total = *only;
        for value in values {
            total = by(total, value);
        }
        *only = total;
        return;
    }
    // The mask changes no cell. It only shows the compiler that none needs checking.
    let Some(last) = words.len().checked_sub(1) else { return };
    let add = |cell: u32, value: u64| {
        let word = &mut words[cell as usize & last];
        *word = by(*word, value);
    };
    // Values are widened many at a time, before any is added.
    for (place, value) in room.iter_mut().zip(values) {
        *place = value;
    }
    scatter(cells, room, add);
}

#[inline(never)]
fn look_up<C: Code>(keys: &mut [u32], shift: u32, codes: &[C]) {
    for key in keys {
        *key = codes[key.wrapping_add(shift) as usize].wide() as u32;
    }
}
