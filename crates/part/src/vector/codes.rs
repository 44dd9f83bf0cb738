//! Unsigned integers in the fewest whole bytes.

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;

#[derive(Clone, Debug)]
pub enum Codes {
    U8(ScalarBuffer<u8>),
    U16(ScalarBuffer<u16>),
    U32(ScalarBuffer<u32>),
    U64(ScalarBuffer<u64>),
}

/// One width of code.
pub trait Code: ArrowNativeType + Ord + bytemuck::Pod {
    fn wide(self) -> u64;
    /// Keeps the low bits.
    fn narrow(wide: u64) -> Self;
}

macro_rules! code {
    ($($int:ty),*) => {$(
        impl Code for $int {
            #[inline(always)]
            fn wide(self) -> u64 {
                self.into()
            }

            #[inline(always)]
            fn narrow(wide: u64) -> Self {
                wide as Self
            }
        }
    )*};
}
code!(u8, u16, u32, u64);

/// Compiles `$body` once for each width, with `$slice` bound to the codes. Choosing outside a loop lets it vectorise.
#[macro_export]
macro_rules! with_codes {
    ($codes:expr, $slice:ident => $body:expr) => {
        match $codes {
            $crate::vector::Codes::U8(codes) => {
                let $slice: &[u8] = codes;
                $body
            }
            $crate::vector::Codes::U16(codes) => {
                let $slice: &[u16] = codes;
                $body
            }
            $crate::vector::Codes::U32(codes) => {
                let $slice: &[u32] = codes;
                $body
            }
            $crate::vector::Codes::U64(codes) => {
                let $slice: &[u64] = codes;
                $body
            }
        }
    };
}

impl Codes {
    /// Packs codes that are all at most `highest`.
    pub fn narrowest(highest: u64, codes: impl Iterator<Item = u64>) -> Self {
        fn pack<C: Code>(codes: impl Iterator<Item = u64>) -> ScalarBuffer<C> {
            codes.map(C::narrow).collect::<Vec<_>>().into()
        }
        match highest {
            0..=0xff => Self::U8(pack(codes)),
            0x100..=0xffff => Self::U16(pack(codes)),
            0x1_0000..=0xffff_ffff => Self::U32(pack(codes)),
            _ => Self::U64(pack(codes)),
        }
    }

    pub fn len(&self) -> usize {
        with_codes!(self, codes => codes.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, row: usize) -> u64 {
        with_codes!(self, codes => codes[row].wide())
    }

    pub(super) fn highest(&self) -> u64 {
        fn highest<C: Code>(codes: &[C]) -> u64 {
            crate::widest(
                #[inline(always)]
                || codes.iter().copied().fold(C::narrow(0), C::max).wide(),
            )
        }
        with_codes!(self, codes => highest(codes))
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        with_codes!(self, codes => bytemuck::cast_slice(codes))
    }
}
