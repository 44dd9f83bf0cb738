//! Adds most of a block's rows to a large [group array](super::group_array), a [strip](super::strip) at a time.
//!
//! A list of rows would have each key and each value fetched by its row's number. Packed side by side, they become buckets many
//! rows at a time, and only the additions are left to do singly.

use super::accumulator::ArrayAccumulator;
use super::chain::FilteredBlock;
use super::group_key::{GroupKey, PackedOrdinals};
use super::occupancy::{Occupancy, RowBuckets};
use super::simd::widest;
use super::strip::{Strip, take_buffer};

/// With fewer wanted rows than one in this many, a list of them is as quick.
const MAX_ROWS_PER_WANTED: usize = 8;

/// Takes every row of the block's mask, which must have passed all its steps. The keys come with their strides, and they and the
/// accumulators must have admitted the block. Returns `None`, and has taken nothing, if that cannot be done or would not pay.
pub fn add(
    block: &FilteredBlock,
    keys: &[(GroupKey, u32)],
    mut accumulators: Vec<&mut ArrayAccumulator>,
    occupancy: &mut Occupancy,
) -> Option<()> {
    if block.mask.words().len() * 64 > block.count() * MAX_ROWS_PER_WANTED {
        return None;
    }
    let keys = keys.iter().map(|(key, stride)| Some((key.packed(&block.vectors)?, *stride)));
    let keys: Vec<_> = keys.collect::<Option<_>>()?;
    let leasts: Vec<_> = accumulators.iter().map(|it| it.least_if_packable(&block.vectors)).collect::<Option<_>>()?;

    let (mut strip, mut spare, mut buckets) = (Strip::before(block), Vec::new(), Vec::new());
    let mut buffer = take_buffer(&mut spare);
    while strip.advance() {
        buckets.clear();
        buckets.resize(strip.rows, 0);
        for ((codes, ordinals), stride) in &keys {
            strip.pack(codes, &mut buffer);
            add_ordinals(&mut buckets, &buffer, ordinals, *stride);
        }
        let each = RowBuckets::Each(buckets);
        // The totals are on their way while the rows are counted.
        accumulators.iter().for_each(|accumulator| accumulator.prefetch(&each));
        occupancy.add(&each, strip.rows);
        let RowBuckets::Each(own) = each else { unreachable!("it was just made") };
        for (accumulator, &least) in accumulators.iter_mut().zip(&leasts) {
            accumulator.add_packed(&strip, &own, least, &mut buffer, &mut spare);
        }
        buckets = own;
    }
    Some(())
}

fn add_ordinals(buckets: &mut [u32], codes: &[u32], ordinals: &PackedOrdinals<'_>, stride: u32) {
    widest(
        #[inline(always)]
        || match *ordinals {
            PackedOrdinals::Shifted { lowest, start, shift } => {
                for (bucket, code) in buckets.iter_mut().zip(codes) {
                    let ordinal = lowest.wrapping_add(code.wrapping_add(start).wrapping_shr(shift));
                    *bucket = bucket.wrapping_add(ordinal.wrapping_mul(stride));
                }
            }
            PackedOrdinals::Recoded(recoded) => {
                for (bucket, &code) in buckets.iter_mut().zip(codes) {
                    *bucket = bucket.wrapping_add(recoded[code as usize].wrapping_mul(stride));
                }
            }
        },
    );
}
