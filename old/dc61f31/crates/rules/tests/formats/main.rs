//! The signature rule, and the decoders under damaged input.

mod damage;
mod versions;
mod zip215;
