//! Which buckets of a [group array](super::group_array) have rows, and how many if some aggregate needs to know.
//!
//! A count takes eight bytes for each bucket. In a large array that is one more miss of the processor's cache for each row,
//! and every node of a query must clear and search all of the counts, however few rows it has. So an array whose aggregates
//! need no counts keeps a bit for each bucket instead.

use datafusion::arrow::buffer::BooleanBuffer;
use silt_part::prefetch_at;

use super::formula::retain;
use super::mask::SelectionMask;

/// An array of this many totals stays in the processor's second cache.
const CACHED_BUCKETS: usize = 1 << 17;

/// Where each row of a frame goes.
pub enum RowBuckets {
    All(u32),
    Each(Vec<u32>),
}

impl RowBuckets {
    pub fn of_row(&self, row: u32) -> usize {
        match self {
            &Self::All(bucket) => bucket as usize,
            Self::Each(buckets) => buckets[row as usize] as usize,
        }
    }

    pub fn pick(&self, picks: &[u32]) -> Self {
        match self {
            &Self::All(bucket) => Self::All(bucket),
            Self::Each(buckets) => Self::Each(picks.iter().map(|&pick| buckets[pick as usize]).collect()),
        }
    }

    /// Starts to fetch the rows' buckets, if the array is too large for the processor's cache. Left to itself, the processor
    /// waits for most of them in turn, because it cannot tell which additions depend on each other.
    pub fn prefetch(&self, array: &[i64]) {
        if let Self::Each(buckets) = self
            && array.len() > CACHED_BUCKETS
        {
            buckets.iter().for_each(|&bucket| prefetch_at(array, bucket as usize));
        }
    }

    pub fn count(&self, rows: usize, counts: &mut [i64]) {
        self.prefetch(counts);
        match self {
            &Self::All(bucket) => counts[bucket as usize] += rows as i64,
            Self::Each(buckets) => buckets.iter().for_each(|&bucket| counts[bucket as usize] += 1),
        }
    }
}

pub enum Occupancy {
    Counts(Vec<i64>),
    Bits(Vec<u64>),
}

impl Occupancy {
    /// A number for each bucket, which is its count if that is known, and in any case is zero only if it has no rows.
    pub fn to_counts(&self) -> Vec<i64> {
        match self {
            Self::Counts(counts) => counts.clone(),
            Self::Bits(words) => {
                words.iter().flat_map(|word| (0..64).map(move |bit| (word >> bit & 1) as i64)).collect()
            }
        }
    }

    #[inline]
    pub fn add(&mut self, buckets: &RowBuckets, rows: usize) {
        match (self, buckets) {
            (Self::Counts(counts), _) => buckets.count(rows, counts),
            (Self::Bits(words), RowBuckets::All(bucket)) => set_bits(words, std::slice::from_ref(bucket)),
            (Self::Bits(words), RowBuckets::Each(buckets)) => set_bits(words, buckets),
        }
    }

    /// The first bucket of each group that has rows, where a group has `lanes` buckets. It also returns the counts, which are
    /// empty if none were kept.
    pub fn into_occupied(self, lanes: usize) -> (Vec<u32>, Vec<i64>) {
        match self {
            Self::Counts(counts) if lanes == 1 => {
                (retain((0..counts.len() as u32).collect(), |bucket| counts[bucket] > 0), counts)
            }
            Self::Counts(counts) => {
                let firsts = (0..counts.len() as u32).step_by(lanes).collect();
                (retain(firsts, |first| counts[first..][..lanes].iter().any(|&count| count > 0)), counts)
            }
            Self::Bits(words) => {
                assert_eq!(lanes, 1, "only a small array has lanes, and it keeps counts");
                let (buckets, mut occupied) = (words.len() * 64, Vec::new());
                SelectionMask::new(buckets, Some(&BooleanBuffer::new(words.into(), 0, buckets)))
                    .take_rows(buckets, &mut occupied);
                (occupied, Vec::new())
            }
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Counts(counts) => size_of_val(&counts[..]),
            Self::Bits(words) => size_of_val(&words[..]),
        }
    }
}

fn set_bits(words: &mut [u64], buckets: &[u32]) {
    buckets.iter().for_each(|&bucket| words[bucket as usize / 64] |= 1 << (bucket % 64));
}
