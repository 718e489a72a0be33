# Generating the SDKs' codecs

## Problem

The layout of requests, entries, certificates and genesis was written three times, in about 680 lines of Python and
TypeScript besides the Rust types. Test vectors detected a difference, but each new variant needed four more edits.

## Options

They were compared by reasoning; only the last was built.

| Source of the schema | Verdict |
|---|---|
| Tracing the serde implementations | It describes the JSON form. Ids are strings there, and it has fields that Borsh skips. |
| Deriving `BorshSchema` | It is exact, but loses aliases such as `Amount` and the doc comments, which are the SDKs' public API. It also omits skipped fields, which the strict TypeScript codec must accept in `genesis.json`. |
| Parsing the declarations with `syn` | Chosen. It keeps all of these, and the generator builds without the rest of the workspace. |

A parser sees declarations, not behavior. So a type without the derived encoding, or with any Borsh option but `skip`, is
an error. Newtypes from `define_*!` macros are taken on trust; the test vectors, which the real encoder writes, cover them.

The output is declarations for each SDK's small codec, so it stays readable in a diff. Four field names and two class
names differ from Rust, in a table, to keep the API of 0.1.0.
