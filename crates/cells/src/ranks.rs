//! Ranks integers by a radix sort. Each carries its own position in its lowest bits, so only one array is moved.

use itertools::Itertools;

/// The counts of a digit of this many bits stay in the processor's first-level cache.
const MAX_DIGIT_BITS: u32 = 11;
const MIN_RADIX_SORTED: usize = 256;

/// How many bits hold any number below `end`.
pub(crate) fn bits_below(end: usize) -> u32 {
    usize::BITS - (end - 1).leading_zeros()
}

pub(crate) struct RankedNumbers {
    /// The position in `distinct` of each number.
    pub ranks: Vec<u32>,
    /// In ascending order.
    pub distinct: Vec<u64>,
}

impl RankedNumbers {
    /// There must be a number, and none may have more than so many bits.
    pub fn of(mut numbers: Vec<u64>, bits: u32) -> Self {
        let place_bits = bits_below(numbers.len());
        if bits + place_bits > u64::BITS {
            let distinct = numbers.iter().copied().sorted_unstable().dedup().collect_vec();
            let rank = |number: &u64| distinct.partition_point(|other| other < number) as u32;
            return Self { ranks: numbers.iter().map(rank).collect(), distinct };
        }
        numbers.iter_mut().enumerate().for_each(|(at, number)| *number = number.wrapping_shl(place_bits) | at as u64);
        let mut sorted = radix_sorted(numbers, place_bits, bits);
        let mut ranks = vec![0; sorted.len()];
        let (mut last, mut rank) = (sorted[0] >> place_bits, 0_u32);
        let place_mask = (1 << place_bits) - 1;
        for at in 0..sorted.len() {
            let number = sorted[at].wrapping_shr(place_bits);
            rank = rank.wrapping_add((number != last).into());
            last = number;
            ranks[sorted[at] as usize & place_mask] = rank;
            sorted[rank as usize] = number;
        }
        sorted.truncate(rank as usize + 1);
        Self { ranks, distinct: sorted }
    }
}

/// Sorts by the `bits` bits that lie above the lowest `skipped`.
fn radix_sorted(mut numbers: Vec<u64>, skipped: u32, bits: u32) -> Vec<u64> {
    if numbers.len() < MIN_RADIX_SORTED {
        numbers.sort_unstable();
        return numbers;
    }
    let passes = bits.div_ceil(MAX_DIGIT_BITS.min(numbers.len().ilog2()));
    let mut other = vec![0; numbers.len()];
    for pass in 0..passes {
        let digit_bits = bits.div_ceil(passes);
        let shift = skipped + pass * digit_bits;
        let mask = ((1 << digit_bits) - 1) % (1 << MAX_DIGIT_BITS);
        let digit = |number: u64| number.wrapping_shr(shift) as usize & mask;
        let mut places = [0_u32; 1 << MAX_DIGIT_BITS];
        numbers.iter().for_each(|&number| places[digit(number)] = places[digit(number)].wrapping_add(1));
        places[..=mask].iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        let sorted = &mut other[..];
        for &number in &numbers {
            let place = &mut places[digit(number)];
            sorted[*place as usize] = number;
            *place = place.wrapping_add(1);
        }
        std::mem::swap(&mut numbers, &mut other);
    }
    numbers
}
