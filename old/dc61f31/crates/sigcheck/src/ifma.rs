//! The engine on AVX-512 IFMA: eight lanes, and a multiplier for 52 bits of each.

crate::backend::backend!(Eight, 8, integers, "avx512dq", "avx512bw", "avx512vl", "avx512ifma", "bmi1", "bmi2");
