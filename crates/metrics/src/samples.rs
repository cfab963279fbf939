//! The values of one scrape.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet, text,
};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::{Histogram, Subject};

/// The content type of a page of metrics.
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The subject's health and all its metrics, as OpenMetrics text.
pub fn render(subject: &dyn Subject) -> String {
    let mut samples = Samples::default();
    samples.gauge("healthy", "Whether /health says ok", subject.health().is_ok());
    let release = [(env!("CARGO_PKG_VERSION").to_owned(), 1.0)];
    samples.gauges("release", "The release that this process runs", "release", release);
    subject.measure(&mut samples);
    let (mut registry, mut page) = (Registry::with_prefix("hotshard"), String::new());
    registry.register_collector(Box::new(samples));
    text::encode(&mut page, &registry).expect("writing to a string cannot fail");
    page
}

/// Metrics under construction. Each name gets the prefix `hotshard_`, and a counter's also the
/// suffix `_total`.
#[derive(Debug, Default)]
pub struct Samples(Vec<Metric>);

#[derive(Debug)]
struct Metric {
    name: String,
    help: &'static str,
    values: Values,
}

#[derive(Debug)]
enum Values {
    Counter(u64),
    Gauge(f64),
    Labelled(&'static str, BTreeMap<String, f64>),
    Histogram { sum: f64, buckets: Vec<(f64, u64)> },
}

impl Samples {
    /// A total that only rises while the process lives.
    pub fn counter(&mut self, name: impl Into<String>, help: &'static str, total: u64) {
        self.0.push(Metric { name: name.into(), help, values: Values::Counter(total) });
    }

    /// A value that rises and falls.
    pub fn gauge(&mut self, name: impl Into<String>, help: &'static str, value: impl Into<f64>) {
        self.0.push(Metric { name: name.into(), help, values: Values::Gauge(value.into()) });
    }

    /// One gauge for each value of `label`. If a value comes twice, the later gauge counts.
    pub fn gauges(
        &mut self,
        name: impl Into<String>,
        help: &'static str,
        label: &'static str,
        values: impl IntoIterator<Item = (String, f64)>,
    ) {
        let values = Values::Labelled(label, values.into_iter().collect());
        self.0.push(Metric { name: name.into(), help, values });
    }

    /// The distribution of a time, in seconds.
    pub fn histogram(&mut self, name: impl Into<String>, help: &'static str, times: &Histogram) {
        let (sum, buckets) = times.read();
        self.0.push(Metric { name: name.into(), help, values: Values::Histogram { sum, buckets } });
    }
}

impl Collector for Samples {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|Metric { name, help, values }| {
            let kind = match values {
                Values::Counter(_) => MetricType::Counter,
                Values::Gauge(_) | Values::Labelled(..) => MetricType::Gauge,
                Values::Histogram { .. } => MetricType::Histogram,
            };
            values.encode(encoder.encode_descriptor(name, help, None, kind)?)
        })
    }
}

impl Values {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        match self {
            Self::Counter(total) => ConstCounter::new(*total).encode(encoder),
            Self::Gauge(value) => ConstGauge::new(*value).encode(encoder),
            Self::Labelled(label, values) => values.iter().try_for_each(|(text, value)| {
                ConstGauge::new(*value).encode(encoder.encode_family(&[(*label, text.as_str())])?)
            }),
            Self::Histogram { sum, buckets } => {
                let count = buckets.iter().map(|&(_, count)| count).sum();
                encoder.encode_histogram::<NoLabelSet>(*sum, count, buckets, None)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::encoding::text::encode;
    use prometheus_client::registry::Registry;

    use super::*;

    #[test]
    fn two_lives_of_a_process_make_one_series() {
        let (mut samples, mut registry) = (Samples::default(), Registry::default());
        samples.gauges("late", "Late", "node", [("a".into(), 1.0), ("a".into(), 0.0)]);
        registry.register_collector(Box::new(samples));
        let mut page = String::new();
        encode(&mut page, &registry).unwrap();
        let series = Vec::from_iter(page.lines().filter(|line| !line.starts_with('#')));
        assert_eq!(series, [r#"late{node="a"} 0.0"#]);
    }
}
