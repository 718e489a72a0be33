//! One validator as a state machine, without I/O.
