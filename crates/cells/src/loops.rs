//! The loops over a column of which all else is made. Each is compiled for the widest instructions that the processor has.

use std::borrow::Cow;

use silt_part::vector::{Code, Codes};
use silt_part::widest;

/// Calls `update` with each target and the value at its position.
#[inline(always)]
pub(crate) fn update_each<A: Copy, T>(targets: &mut [T], values: &[A], update: impl Fn(&mut T, A)) {
    widest(
        #[inline(always)]
        move || {
            for (target, &value) in targets.iter_mut().zip(values) {
                update(target, value);
            }
        },
    );
}

#[inline(always)]
pub(crate) fn mapped<A: Copy, B: Copy + Default>(values: &[A], map: impl Fn(A) -> B) -> Vec<B> {
    let mut results = vec![B::default(); values.len()];
    update_each(&mut results, values, move |result, value| *result = map(value));
    results
}

#[inline(always)]
pub(crate) fn gathered<A: Copy + Default>(values: &[A], positions: &[u32]) -> Vec<A> {
    mapped(positions, move |at| values[at as usize])
}

#[inline(always)]
pub(crate) fn folded<A: Copy, B>(values: &[A], first: B, fold: impl Fn(B, A) -> B) -> B {
    widest(
        #[inline(always)]
        move || {
            let mut result = first;
            for &value in values {
                result = fold(result, value);
            }
            result
        },
    )
}

/// As [`gathered`], for positions that ascend. Nothing is copied if they have no gaps.
pub(crate) fn at_ascending<'a, A: Copy + Default>(values: &'a [A], positions: &[u32]) -> Cow<'a, [A]> {
    match *positions {
        [first, .., last] if (last - first) as usize + 1 == positions.len() => {
            values[first as usize..=last as usize].into()
        }
        _ => gathered(values, positions).into(),
    }
}

/// The least and the greatest.
pub(crate) fn ends_of(values: &[i64]) -> (i64, i64) {
    folded(values, (i64::MAX, i64::MIN), |(min, max), value| (min.min(value), max.max(value)))
}

/// The narrowest codes for these values, none of whose codes is above `highest`.
#[inline(always)]
pub(crate) fn coded<A: Copy>(values: &[A], highest: u64, code: impl Fn(A) -> u64) -> Codes {
    match highest {
        0..=0xff => Codes::U8(mapped(values, move |value| u8::narrow(code(value))).into()),
        0x100..=0xffff => Codes::U16(mapped(values, move |value| u16::narrow(code(value))).into()),
        0x1_0000..=0xffff_ffff => Codes::U32(mapped(values, move |value| u32::narrow(code(value))).into()),
        _ => Codes::U64(mapped(values, code).into()),
    }
}

/// The numbers that pass. There must be `room` for all the candidates, or for one more than pass. No branch depends on which those are.
#[inline]
pub(crate) fn those_passing(room: usize, candidates: impl Iterator<Item = (u32, bool)>) -> Vec<u32> {
    let mut passing = vec![0; room];
    let places = &mut passing[..];
    let count = candidates.fold(0, |count: usize, (number, passes)| {
        places[count] = number;
        count.wrapping_add(passes.into())
    });
    passing.truncate(count);
    passing
}
