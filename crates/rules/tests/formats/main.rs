//! The signature rule, and the decoders under damaged input.

mod damage;
mod zip215;
