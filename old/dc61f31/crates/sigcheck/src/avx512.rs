//! The engine on AVX-512 without IFMA: eight lanes, multiplied by the floating-point unit.

crate::backend::backend!(Eight, 8, floats, "avx512dq", "avx512bw", "avx512vl", "bmi1", "bmi2");
