//! Asynchronous DAG consensus for one committee, without I/O.
