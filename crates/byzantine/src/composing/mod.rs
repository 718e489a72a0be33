//! Faulty validators that collude, and compose their own well-formed, signed messages.

mod batches;
mod floods;
mod member;
mod observations;
mod padding;
mod tactics;
mod vertices;

pub(crate) use member::Member;
