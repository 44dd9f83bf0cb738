//! Wider instructions for the loops that gain by them, in a binary that runs on any processor.

/// Runs `work`, compiled for AVX2 if this processor has it. That holds only for what is inlined into it.
#[inline(always)]
pub fn widest<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") && is_x86_feature_detected!("popcnt") {
        #[target_feature(enable = "avx2,bmi1,popcnt")]
        fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        // SAFETY: the processor has just said that it has those.
        return unsafe { with_avx2(work) };
    }
    work()
}
