//! Checks recorded histories against an independent sequential model.
