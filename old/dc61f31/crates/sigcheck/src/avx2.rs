//! The engine on AVX2: four lanes, multiplied by the floating-point unit.

crate::backend::backend!(Four, 4, floats, "avx2", "fma", "bmi1", "bmi2");
