//! Formats and rules of validity.
