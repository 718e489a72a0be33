//! Local networks, load generation, fault injection and reports.
