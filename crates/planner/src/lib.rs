//! Proposes bucket moves from load reports.
