//! Faulty validators that collude, and compose their own well-formed, signed messages.

mod batches;
mod delivery;
mod distortion;
mod floods;
mod kinds;
mod member;
mod observations;
mod padding;
mod tactics;
mod variation;
mod vertices;

pub(crate) use delivery::{Audience, DeliveryRules};
pub use kinds::MessageKind;
pub(crate) use member::Member;
