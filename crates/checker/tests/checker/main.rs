//! Scripted histories: valid ones pass, and each planted fault is reported as its own kind of violation.

mod clients;
mod files;
mod logs;
mod moves;
mod script;
mod system;
mod value;
