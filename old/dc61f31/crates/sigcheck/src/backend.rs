//! What the engine takes from the instruction set that it is compiled for.

/// Compiles the engine with these registers, this arithmetic and these features of the processor.
macro_rules! backend {
    ($wide:ident, $lanes:tt, $arithmetic:ident, $($feature:tt),*) => {
        #[path = "engine/mod.rs"]
        #[allow(clippy::duplicate_mod)]
        #[deny(unsafe_code)]
        pub mod engine;

        use crate::{$arithmetic as arithmetic, lanes::$wide as Wide};

        macro_rules! each_lane {
            ($lane:ident => $body:expr) => { $crate::each::each!($lane < $lanes => $body) };
        }
        use each_lane;

        fn available() -> bool {
            $(is_x86_feature_detected!($feature))&&*
        }

        /// Calls `work` from a function that enables the instructions.
        #[inline(always)]
        fn with_instructions<T>(work: impl FnOnce() -> T) -> T {
            $(#[target_feature(enable = $feature)])*
            fn enabled<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            // SAFETY: the only way into the engine is `Engine::detect`, which asks `available` first.
            unsafe { enabled(work) }
        }
    };
}
pub(crate) use backend;
