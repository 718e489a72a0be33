//! A blocking PostgreSQL connection on which every wait has a timeout.
//!
//! It leaves no setting and no prepared statement in the session, so it works through a transaction pooler.

use std::pin::pin;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::{Client, Row};

use super::location::PostgresLocation;
use super::values::Parameter;
use crate::IndexError;

pub struct PostgresConnection {
    client: Client,
    /// Drives the socket while a call blocks. It is `None` only in `drop`.
    runtime: Option<Runtime>,
    location: Box<PostgresLocation>,
    timeout: Duration,
}

/// A timeout on the server would not do, since a paused or unreachable server cannot report it.
async fn wait_for_server<T>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, IndexError> {
    let result = tokio::time::timeout(timeout, operation).await;
    let message = || format!("PostgreSQL did not answer within {timeout:?}");
    Ok(result.map_err(|elapsed| IndexError::Io { message: message(), source: elapsed.into() })??)
}

impl PostgresConnection {
    pub fn open(location: &PostgresLocation, timeout: Duration) -> Result<Self, IndexError> {
        let timeout = location.extend_timeout(timeout);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime =
            runtime.map_err(|error| IndexError::Database(format!("cannot start a runtime: {error}")))?;
        let connect = location.config.connect(location.tls.build_connector()?);
        let (client, socket_task) = runtime.block_on(wait_for_server(timeout, connect))?;
        runtime.spawn(socket_task);
        Ok(Self { client, runtime: Some(runtime), location: Box::new(location.clone()), timeout })
    }

    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = self.location.extend_timeout(timeout);
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.as_ref().expect("the runtime exists until drop").block_on(future)
    }

    /// Every statement has a suitable index, which outdated statistics must not hide. The server's timeouts end the
    /// work and release the locks of a connection that was abandoned.
    pub fn begin_transaction(&mut self, begin: &str) -> Result<(), IndexError> {
        let timeout_ms = self.timeout.as_millis().min(i32::MAX as u128);
        let script = format!(
            "{begin}; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; \
             SET LOCAL statement_timeout = {timeout_ms}; SET LOCAL idle_in_transaction_session_timeout = {timeout_ms}; \
             SET LOCAL lock_timeout = 0; SET LOCAL synchronous_commit = on"
        );
        let result = self.block_on(wait_for_server(self.timeout, async {
            Ok(self.client.batch_execute(&script).await)
        }))?;
        // The server, a pooler or a firewall may have closed the connection while it was idle.
        result.or_else(|_| {
            *self = Self::open(&self.location, self.timeout)?;
            self.run_script(&script)
        })
    }

    pub fn run_script(&self, script: &str) -> Result<(), IndexError> {
        self.block_on(wait_for_server(self.timeout, self.client.batch_execute(script)))
    }

    pub fn query_rows(&self, sql: &str, parameters: &[Parameter<'_>]) -> Result<Vec<Row>, IndexError> {
        let values: Vec<_> = parameters
            .iter()
            .map(|parameter| (parameter.as_postgres(), parameter.get_postgres_type()))
            .collect();
        self.block_on(wait_for_server(self.timeout, self.client.query_typed(sql, &values)))
    }

    pub fn copy_rows<const COLUMN_COUNT: usize>(
        &self,
        table: &str,
        rows: &[[Parameter<'_>; COLUMN_COUNT]],
    ) -> Result<(), IndexError> {
        let Some(first_row) = rows.first() else { return Ok(()) };
        let types = first_row.each_ref().map(Parameter::get_postgres_type);
        let sql = format!("COPY {table} FROM STDIN BINARY");
        self.block_on(wait_for_server(self.timeout, async {
            let mut writer = pin!(BinaryCopyInWriter::new(self.client.copy_in(&sql).await?, &types));
            for row in rows {
                writer.as_mut().write(&row.each_ref().map(Parameter::as_postgres)).await?;
            }
            writer.finish().await.map(drop)
        }))
    }
}

impl Drop for PostgresConnection {
    /// The runtime's own `drop` panics inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
