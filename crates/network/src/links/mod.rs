//! Links: dialing one lane of one validator, and choosing the connection that carries it.

mod dial;
mod link;
mod table;

pub(crate) use self::table::Links;
