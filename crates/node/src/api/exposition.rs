//! Prometheus's text format, version 0.0.4, which every scraper and `promtool` read.
//!
//! Names, help and all labels but a customer's and a gap's are constants of this crate, so nothing here needs escaping.

use std::fmt::{Display, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

pub(super) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The text so far, and what the names of further metrics begin with.
pub(super) struct Metrics {
    pub text: String,
    pub prefix: &'static str,
}

impl Metrics {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family("gauge", name, help, [(String::new(), value)]);
    }

    pub fn counter(&mut self, name: &str, help: &str, total: impl Display) {
        self.family("counter", &format!("{name}_total"), help, [(String::new(), total)]);
    }

    pub fn gauges(&mut self, name: &str, help: &str, by: &str, values: impl IntoIterator<Item = (&'static str, u64)>) {
        self.family("gauge", name, help, labelled(by, values));
    }

    pub fn counters(&mut self, name: &str, help: &str, by: &str, sums: impl IntoIterator<Item = (&'static str, u64)>) {
        self.family("counter", &format!("{name}_total"), help, labelled(by, sums));
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        let counts = histogram.buckets.each_ref().map(|bucket| bucket.load(Relaxed));
        self.buckets(name, help, &BOUNDS_SECONDS, &counts, Duration::from_micros(histogram.sum_micros.load(Relaxed)));
    }

    /// A histogram that is counted elsewhere. It has one count more than it has bounds.
    pub fn buckets(&mut self, name: &str, help: &str, bounds_seconds: &[f64], counts: &[u64], sum: Duration) {
        let (mut samples, mut count) = (Vec::new(), 0);
        let bounds = bounds_seconds.iter().map(f64::to_string).chain(["+Inf".into()]);
        for (bound, bucket) in bounds.zip(counts) {
            count += bucket;
            samples.push((format!("_bucket{{le=\"{bound}\"}}"), count as f64));
        }
        samples.push(("_sum".into(), sum.as_secs_f64()));
        samples.push(("_count".into(), count as f64));
        self.family("histogram", name, help, samples);
    }

    /// Each sample comes with what follows the name on its line.
    pub fn family(
        &mut self,
        kind: &str,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        let Self { text, prefix } = self;
        let _ = writeln!(text, "# HELP {prefix}_{name} {help}.\n# TYPE {prefix}_{name} {kind}");
        for (rest, value) in samples {
            let _ = writeln!(text, "{prefix}_{name}{rest} {value}");
        }
    }
}

fn labelled(by: &str, samples: impl IntoIterator<Item = (&'static str, u64)>) -> impl Iterator<Item = (String, u64)> {
    samples.into_iter().map(move |(label, value)| (format!("{{{by}=\"{label}\"}}"), value))
}

const BOUNDS_SECONDS: [f64; 11] = [0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

/// How long something took.
#[derive(Default)]
pub(super) struct Histogram {
    buckets: [AtomicU64; BOUNDS_SECONDS.len() + 1],
    sum_micros: AtomicU64,
}

impl Histogram {
    pub fn observe(&self, time: Duration) {
        self.buckets[BOUNDS_SECONDS.partition_point(|&bound| bound < time.as_secs_f64())].fetch_add(1, Relaxed);
        self.sum_micros.fetch_add(time.as_micros() as u64, Relaxed);
    }
}
