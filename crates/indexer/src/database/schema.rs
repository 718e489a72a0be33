//! The tables. Each script creates those that are missing, inside the caller's transaction.

pub const SQLITE_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL, state BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS entries (
        sequence INTEGER PRIMARY KEY, shard INTEGER NOT NULL, height INTEGER NOT NULL,
        ledger_time_ms INTEGER NOT NULL, account BLOB NOT NULL, balance_change INTEGER NOT NULL,
        entry BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS posting_pages (
        run INTEGER NOT NULL, last_posting BLOB NOT NULL, postings BLOB NOT NULL, UNIQUE (run, last_posting));
    CREATE TABLE IF NOT EXISTS feed_digests (end_sequence INTEGER PRIMARY KEY, digest BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS returns (
        request BLOB NOT NULL, sequence INTEGER NOT NULL, code BLOB NOT NULL,
        PRIMARY KEY (request, sequence)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS tickets (
        ticket BLOB PRIMARY KEY, issuer BLOB NOT NULL, event_number INTEGER NOT NULL, seat INTEGER NOT NULL,
        holder BLOB NOT NULL, state INTEGER NOT NULL, face_price INTEGER NOT NULL, listed_price INTEGER NOT NULL,
        resale_price INTEGER NOT NULL, listing BLOB NOT NULL) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS listings ON tickets (listing) WHERE state = 1;
    CREATE TABLE IF NOT EXISTS sale_parts (
        request BLOB NOT NULL, sequence INTEGER NOT NULL, part INTEGER NOT NULL, amount INTEGER NOT NULL,
        PRIMARY KEY (request, sequence)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS books_progress (id INTEGER PRIMARY KEY, entry_count INTEGER NOT NULL);";

/// The advisory lock orders processes that create the tables at the same time. Plain storage keeps PostgreSQL
/// from trying to compress each page.
pub const POSTGRES_SCHEMA: &str = "
    SELECT pg_advisory_xact_lock(hashtext('mojave'));
    DO $$ BEGIN
        IF to_regclass('progress') IS NULL THEN
            CREATE TABLE progress (id BIGINT PRIMARY KEY, revision BIGINT NOT NULL, state BYTEA NOT NULL);
            CREATE TABLE entries (
                sequence BIGINT PRIMARY KEY, shard BIGINT NOT NULL, height BIGINT NOT NULL,
                ledger_time_ms BIGINT NOT NULL, account BYTEA NOT NULL, balance_change BIGINT NOT NULL,
                entry BYTEA NOT NULL);
            CREATE TABLE posting_pages (
                run BIGINT NOT NULL, last_posting BYTEA NOT NULL, postings BYTEA NOT NULL,
                PRIMARY KEY (run, last_posting));
            ALTER TABLE posting_pages ALTER postings SET STORAGE PLAIN;
        END IF;
        IF to_regclass('feed_digests') IS NULL THEN
            CREATE TABLE feed_digests (end_sequence BIGINT PRIMARY KEY, digest BYTEA NOT NULL);
            CREATE TABLE returns (
                request BYTEA NOT NULL, sequence BIGINT NOT NULL, code BYTEA NOT NULL, PRIMARY KEY (request, sequence));
        END IF;
        IF to_regclass('tickets') IS NULL THEN
            CREATE TABLE tickets (
                ticket BYTEA PRIMARY KEY, issuer BYTEA NOT NULL, event_number BIGINT NOT NULL, seat BIGINT NOT NULL,
                holder BYTEA NOT NULL, state BIGINT NOT NULL, face_price BIGINT NOT NULL, listed_price BIGINT NOT NULL,
                resale_price BIGINT NOT NULL, listing BYTEA NOT NULL);
            CREATE INDEX listings ON tickets (listing) WHERE state = 1;
            CREATE TABLE sale_parts (
                request BYTEA NOT NULL, sequence BIGINT NOT NULL, part BIGINT NOT NULL, amount BIGINT NOT NULL,
                PRIMARY KEY (request, sequence));
            CREATE TABLE books_progress (id BIGINT PRIMARY KEY, entry_count BIGINT NOT NULL);
        END IF;
    END $$;";
