//! The sums of a block in very few cells, with no row moved. Each column is added up where it lies, once under the mask of each
//! cell, which takes less time than the column takes to come from memory:
//!
//! ```text
//! amounts    15  14  20  11
//! wanted      1   0   1   1
//! statuses    0   0   1   0      cell 0 = 15 + 11      cell 1 = 20
//! ```

use std::borrow::Cow;

use silt_part::vector::Codes;
use silt_part::with_codes;

use super::chain::FilteredBlock;
use super::formula::integers;
use super::simd::{CellSum, MAX_MASKED_CELLS, masked_sums};
use super::term::{Arithmetic, Term};

/// Whether the sum of a term follows from the sums of some columns of narrow codes.
pub fn distributes(term: &Term, block: &FilteredBlock) -> bool {
    match term {
        Term::Column(column) => {
            column.table == 0 && !matches!(integers(&block.vectors[column.vector]).2, Codes::U64(_))
        }
        Term::Constant(_) => true,
        Term::Within(term, _) => distributes(term, block),
        Term::Arithmetic(_, Arithmetic::Multiply, _) => false,
        Term::Arithmetic(left, _, right) => distributes(left, block) && distributes(right, block),
    }
}

/// The wanted rows of a block, in very few cells.
pub struct MaskedRows<'a> {
    block: &'a FilteredBlock,
    /// The cell of each row, unless there is only one.
    cells: Option<Cow<'a, [u8]>>,
    cell_count: usize,
}

impl<'a> MaskedRows<'a> {
    /// Each digit is a code for every row, and how many codes there are. The first varies fastest in a cell's number.
    pub fn new(block: &'a FilteredBlock, digits: &[(&'a [u8], u8)]) -> Self {
        let mut cells: Option<Cow<'_, [u8]>> = None;
        for &(codes, radix) in digits.iter().rev() {
            let append = |(&higher, &code): (&u8, &u8)| higher.wrapping_mul(radix).wrapping_add(code);
            cells = Some(cells.map_or(Cow::Borrowed(codes), |higher| higher.iter().zip(codes).map(append).collect()));
        }
        Self { block, cells, cell_count: digits.iter().map(|&(_, radix)| usize::from(radix)).product() }
    }

    /// Each cell's sum of a term that [`distributes`], modulo 2⁶⁴.
    pub fn sums(&self, term: &Term) -> [CellSum; MAX_MASKED_CELLS] {
        let mut sums = [CellSum::default(); MAX_MASKED_CELLS];
        let (words, cells, own) = (self.block.mask.words(), self.cells.as_deref(), &mut sums[..self.cell_count]);
        let for_each_row = match term {
            Term::Column(column) => {
                let (min, max, offsets) = integers(&self.block.vectors[column.vector]);
                let highest = max.abs_diff(min) as u32;
                with_codes!(offsets, codes => masked_sums(codes, highest, words, cells, own));
                min
            }
            &Term::Constant(constant) => {
                match cells {
                    Some(codes) => masked_sums(codes, u8::MAX.into(), words, cells, own),
                    None => own[0].rows = self.block.count() as u64,
                }
                own.iter_mut().for_each(|it| it.sum = 0);
                constant
            }
            Term::Within(term, _) => return self.sums(term),
            Term::Arithmetic(left, arithmetic, right) => {
                let by = match arithmetic {
                    Arithmetic::Add => u64::wrapping_add,
                    Arithmetic::Subtract => u64::wrapping_sub,
                    Arithmetic::Multiply => unreachable!("a product does not distribute"),
                };
                let (left, right) = (self.sums(left), self.sums(right));
                return std::array::from_fn(|cell| CellSum { sum: by(left[cell].sum, right[cell].sum), ..left[cell] });
            }
        };
        sums.map(|CellSum { rows, sum }| CellSum {
            rows,
            sum: sum.wrapping_add(rows.wrapping_mul(for_each_row as u64)),
        })
    }
}
