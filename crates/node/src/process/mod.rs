mod metrics;
mod monitor;
