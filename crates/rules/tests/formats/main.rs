//! The signature rule, what makes a certificate, and the decoders under damaged input.

mod certificates;
mod damage;
mod versions;
mod zip215;
