//! Random numbers that can be drawn again from the seed alone.
//!
//! Nothing in the workload keeps a generator running. Each order, transaction and row gets its own, derived
//! from the seed, a purpose and two numbers, so any one of them can be made alone, in any order, on any machine.

use rand::{Rng, RngCore};

/// Keeps the random numbers of different decisions about the same thing independent.
#[derive(Clone, Copy)]
pub enum Purpose {
    Layout = 1,
    Facts,
    Lifecycle,
    Price,
    Tag,
    Instant,
    Receipt,
    Address,
    OldTouch,
    Touches,
    Table,
    SmallPreload,
    SmallChanges,
    SmallRow,
    Resend,
    Purge,
    Analysts,
    Key,
    Thinning,
    Visit,
    VisitVersion,
    Report,
    Viewers,
    Ageing,
}

/// A SplitMix64 sequence.
pub struct SplitMix(u64);

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

impl SplitMix {
    #[inline]
    pub fn new(seed: u64, purpose: Purpose, a: u64, b: u64) -> SplitMix {
        let family = mix(seed.wrapping_add(GOLDEN.wrapping_mul(purpose as u64)));
        SplitMix(mix(mix(family ^ a) ^ b))
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(bound)) >> 64) as u64
    }

    pub fn one_in(&mut self, n: u64) -> bool {
        self.below(n) == 0
    }

    /// Uniform in `[0, 1)`.
    pub fn unit(&mut self) -> f64 {
        (self.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    /// A rank below `n`, rank `r` about `1 / (r + 1)` times as likely as the first.
    #[inline]
    pub fn zipf(&mut self, n: u32) -> u32 {
        // The inverse of a continuous 1/x. Shifting it by e^-γ makes its total the harmonic number.
        const SHIFT: f64 = 0.5615;
        let x = SHIFT * ((self.unit() * (f64::from(n) / SHIFT + 1.0).ln()).exp() - 1.0);
        (x as u32).min(n - 1)
    }

    /// Lognormal, with a median of 1,500.
    pub fn cents(&mut self) -> u32 {
        let z: f64 = self.sample(rand_distr::StandardNormal);
        (1500.0 * z.exp()).clamp(1.0, 1e8) as u32
    }

    /// Below 2^31.
    pub fn tag(&mut self) -> u32 {
        (self.next_u64() >> 33) as u32
    }
}

impl RngCore for SplitMix {
    fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN);
        mix(self.0)
    }

    fn next_u32(&mut self) -> u32 {
        (self.next_u64() >> 32) as u32
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        rand::rand_core::impls::fill_bytes_via_next(self, bytes);
    }
}

/// The key of the `rank`th most popular of `n` things. Popular keys must not be neighbours: that would flatter
/// every cache and index. It is a permutation, because the factor is a prime above any `n`.
pub fn scatter(rank: u32, n: u32) -> u32 {
    ((u64::from(rank) + 1) * 2_654_435_761 % u64::from(n)) as u32
}

/// The sum of `1 / r` for `r` from 1 to `n`.
pub fn harmonic(n: u32) -> f64 {
    (1..=n).map(|rank| 1.0 / f64::from(rank)).sum()
}
