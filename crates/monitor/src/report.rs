//! What a service says about itself at one moment, and the routes that serve it.

use std::collections::BTreeMap;
use std::fmt;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::get_start_time_s;

pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Their values must come from a small set, and need no escaping.
pub(crate) type Labels = Vec<(&'static str, String)>;

#[derive(Clone, Debug)]
struct Family {
    help: &'static str,
    is_counter: bool,
    values: BTreeMap<Labels, f64>,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Why the service is not ready. They are served without authentication.
    pub problems: Vec<String>,
    families: BTreeMap<&'static str, Family>,
}

impl Report {
    fn get_value(
        &mut self,
        name: &'static str,
        help: &'static str,
        is_counter: bool,
        labels: Labels,
    ) -> &mut f64 {
        let family =
            self.families.entry(name).or_insert(Family { help, is_counter, values: BTreeMap::new() });
        family.values.entry(labels).or_default()
    }

    pub fn set_gauge(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: Labels,
        value: impl Into<f64>,
    ) {
        *self.get_value(name, help, false, labels) = value.into();
    }

    pub fn add_count(&mut self, name: &'static str, help: &'static str, labels: Labels, count: u64) {
        *self.get_value(name, help, true, labels) += count as f64;
    }

    pub fn encode_metrics(mut self, service: &str) -> String {
        self.set_gauge("ready", "1 if the service can do its job now.", vec![], self.problems.is_empty());
        let release = vec![("release", env!("CARGO_PKG_VERSION").to_owned())];
        self.set_gauge("build_info", "Always 1.", release, 1);
        self.set_gauge("start_time_seconds", "When the process started.", vec![], get_start_time_s() as f64);
        let mut registry = Registry::with_prefix(format!("mojave_{service}"));
        registry.register_collector(Box::new(self));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a string cannot fail");
        text
    }
}

impl Collector for Report {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for (name, family) in &self.families {
            let kind = if family.is_counter { MetricType::Counter } else { MetricType::Gauge };
            let mut encoder = encoder.encode_descriptor(name, family.help, None, kind)?;
            for (labels, value) in &family.values {
                let encoder = encoder.encode_family(labels)?;
                if family.is_counter {
                    ConstCounter::new(*value).encode(encoder)?;
                } else {
                    ConstGauge::new(*value).encode(encoder)?;
                }
            }
        }
        Ok(())
    }
}

/// The names of the metrics start with `mojave_` and `service`.
pub fn build_routes<F: Future<Output = Report> + Send + 'static>(
    service: &'static str,
    build_report: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> Router {
    get_start_time_s();
    let build_metrics_report = build_report.clone();
    let get_readiness = async move || match &build_report().await.problems[..] {
        [] => (StatusCode::OK, "ready\n".to_owned()),
        problems => (StatusCode::SERVICE_UNAVAILABLE, problems.join("\n") + "\n"),
    };
    let get_metrics = async move || {
        ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], build_metrics_report().await.encode_metrics(service))
    };
    Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route("/metrics", get(get_metrics))
}
