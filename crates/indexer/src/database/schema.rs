//! The tables.

use super::Connection;
use crate::IndexError;

/// The tables of each release, in PostgreSQL's types, after one of them whose name no application is likely to have.
/// Without `IF NOT EXISTS`, an application's table of the same name is an error, and is never written to.
const MIGRATIONS: [(&str, &str); 4] = [
    (
        "posting_pages",
        "CREATE TABLE progress (id BIGINT PRIMARY KEY, revision BIGINT NOT NULL, state BYTEA NOT NULL);
        CREATE TABLE entries (
            sequence BIGINT PRIMARY KEY, shard BIGINT NOT NULL, height BIGINT NOT NULL,
            ledger_time_ms BIGINT NOT NULL, account BYTEA NOT NULL, balance_change BIGINT NOT NULL,
            entry BYTEA NOT NULL);
        CREATE TABLE posting_pages (
            run BIGINT NOT NULL, last_posting BYTEA NOT NULL, postings BYTEA NOT NULL,
            PRIMARY KEY (run, last_posting));",
    ),
    (
        "feed_digests",
        "CREATE TABLE feed_digests (end_sequence BIGINT PRIMARY KEY, digest BYTEA NOT NULL);
        CREATE TABLE returns (
            request BYTEA NOT NULL, sequence BIGINT NOT NULL, code BYTEA NOT NULL,
            PRIMARY KEY (request, sequence)) WITHOUT ROWID;",
    ),
    (
        "books_progress",
        "CREATE TABLE tickets (
            ticket BYTEA PRIMARY KEY, issuer BYTEA NOT NULL, event_number BIGINT NOT NULL, seat BIGINT NOT NULL,
            holder BYTEA NOT NULL, state BIGINT NOT NULL, face_price BIGINT NOT NULL, listed_price BIGINT NOT NULL,
            resale_price BIGINT NOT NULL, listing BYTEA NOT NULL) WITHOUT ROWID;
        CREATE INDEX listings ON tickets (listing) WHERE state = 1;",
    ),
    (
        "entry_facts",
        "CREATE TABLE entry_facts (sequence BIGINT PRIMARY KEY, facts BYTEA NOT NULL);
        CREATE TABLE seat_prices (event BYTEA PRIMARY KEY, terms BYTEA NOT NULL);
        CREATE TABLE frozen_accounts (account BYTEA PRIMARY KEY) WITHOUT ROWID;
        CREATE TABLE open_requests (request BYTEA PRIMARY KEY, state BYTEA NOT NULL) WITHOUT ROWID;
        CREATE TABLE balance_snapshots (
            end_sequence BIGINT PRIMARY KEY, min_time_ms BIGINT NOT NULL, max_time_ms BIGINT NOT NULL,
            account_count BIGINT NOT NULL, in_flight BYTEA NOT NULL);
        CREATE TABLE balance_pages (
            end_sequence BIGINT NOT NULL, bucket BIGINT NOT NULL, balances BYTEA NOT NULL,
            PRIMARY KEY (end_sequence, bucket));
        ALTER TABLE entries ADD COLUMN kind TEXT;
        ALTER TABLE entries ADD COLUMN status TEXT;
        ALTER TABLE entries ADD COLUMN rejection TEXT;
        ALTER TABLE entries ADD COLUMN sender BYTEA;
        ALTER TABLE entries ADD COLUMN request_id BYTEA;
        ALTER TABLE entries ADD COLUMN counterparty BYTEA;
        ALTER TABLE entries ADD COLUMN balance BIGINT;
        ALTER TABLE entries ADD COLUMN event_issuer BYTEA;
        ALTER TABLE entries ADD COLUMN event_number BIGINT;
        ALTER TABLE entries ADD COLUMN reference BYTEA;
        ALTER TABLE entries ADD COLUMN reference_code BIGINT;
        DELETE FROM progress WHERE id > 0;",
    ),
];

impl Connection {
    pub(super) fn has_table(&mut self, table: &str) -> Result<bool, IndexError> {
        let sql = self.select_dialect(
            "SELECT 1 FROM sqlite_schema WHERE name = CAST($1 AS TEXT)",
            "SELECT 1 FROM pg_tables WHERE schemaname = current_schema() AND tablename = convert_from($1, 'UTF8')",
        );
        Ok(self.execute_statement(sql, &[super::Parameter::Bytes(table.as_bytes())])? > 0)
    }

    /// Creates the missing tables, inside the caller's transaction.
    pub fn create_tables(&mut self) -> Result<(), IndexError> {
        let mut script = String::new();
        for (table, statements) in MIGRATIONS.into_iter().rev() {
            if self.has_table(table)? {
                break;
            }
            script.insert_str(0, statements);
        }
        if self.has_table("books_progress")? {
            script += "DROP TABLE sale_parts; DROP TABLE books_progress;";
        }
        if !self.has_table("posting_pages")? {
            // It keeps PostgreSQL from trying to compress each page.
            script += self.select_dialect("", "ALTER TABLE posting_pages ALTER postings SET STORAGE PLAIN;");
        }
        self.run_script(&match self.backend {
            super::Backend::Sqlite(..) => script.replace("BIGINT", "INTEGER").replace("BYTEA", "BLOB"),
            super::Backend::Postgres(_) => script.replace(" WITHOUT ROWID", ""),
        })
    }
}

/// A PostgreSQL expression that counts the tables and partitions without a primary key. `pg_restore` commits each table
/// alone, and creates its key after its rows.
pub(crate) fn build_incomplete_table_count() -> String {
    let statements = MIGRATIONS.iter().flat_map(|(_, script)| script.split("CREATE TABLE ").skip(1));
    let tables = statements.filter_map(|statement| statement.split(' ').next());
    format!(
        "(SELECT count(*) FROM pg_class WHERE oid = ANY(ARRAY[{}]::oid[] \
          || ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass('entries'))) AND relkind = 'r' \
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisunique))",
        Vec::from_iter(tables.map(|table| format!("to_regclass('{table}')"))).join(", ")
    )
}
