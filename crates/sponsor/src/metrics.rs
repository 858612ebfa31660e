//! What a scraper is told.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::sync::Arc;
use std::time::Duration;
use tidewire_grants::{Draft, Voucher};
use tidewire_transaction::Slice;

use crate::desk::{Granted, Refusal};
use crate::{Customer, Sponsor};

pub(crate) struct Metrics {
    answers: Family<[(&'static str, Arc<str>); 2], Counter>,
    bytes: Family<[(&'static str, u16); 1], Counter>,
    problems: Family<[(&'static str, &'static str); 1], Counter>,
    seconds: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        let (answers, bytes, problems) = Default::default();
        Self { answers, bytes, problems, seconds: Histogram::new(exponential_buckets(0.00025, 4.0, 8)) }
    }

    pub fn note_endorsement(&self, customer: &Customer, granted: &Granted, draft: &Draft) {
        self.note_answer(customer, if granted.is_repeat { "repeat" } else { "endorsed" });
        if !granted.is_repeat {
            let size = draft.endorsed_size().next_multiple_of(Voucher::UNIT);
            self.bytes.get_or_create(&[("account", granted.reservation.account())]).inc_by(size.into());
        }
    }

    pub fn note_refusal(&self, customer: &Customer, refusal: &Refusal) {
        let code = match refusal {
            Refusal::Later { .. } => "later",
            Refusal::Clock => "clock",
            Refusal::Limit { .. } => "limit",
            Refusal::Unavailable { .. } => "unavailable",
            Refusal::Refused { .. } => "refused",
        };
        self.note_answer(customer, code);
    }

    fn note_answer(&self, customer: &Customer, code: &str) {
        self.answers.get_or_create(&[("customer", customer.name.clone()), ("code", code.into())]).inc();
    }

    pub fn note_problem(&self, code: &'static str) {
        self.problems.get_or_create(&[("code", code)]).inc();
    }

    pub fn note_request(&self, time: Duration) {
        self.seconds.observe(time.as_secs_f64());
    }

    pub fn text(&self, sponsor: &Sponsor) -> String {
        let mut all = Registry::with_prefix("tidewire_sponsor");
        all.register("drafts", "Drafts, by their customer and their answer", self.answers.clone());
        all.register("used_bytes", "What endorsements have taken of each account's budget", self.bytes.clone());
        all.register("refused_requests", "Requests that were refused as a whole", self.problems.clone());
        all.register("request_seconds", "From a request's last byte to its answer", self.seconds.clone());

        let (budgets, now) = (sponsor.budgets.read().clone(), Slice::containing(sponsor.now_ms()));
        let budget = budgets.units(now) * u64::from(Voucher::UNIT) * 1000 / Slice::MS;
        let left = (budgets.end(now).start_ms() - now.start_ms()) / 1000;
        let (is_halted, silence) = (sponsor.halt.borrow().is_some(), sponsor.silence());
        for (name, help, value) in [
            ("budget_bytes_per_second", "The live grants' budget", budget),
            ("granted_seconds", "How long it has a live grant without a break", left),
            ("halted", "1 if it has seen a payment under its grant that it did not make", is_halted.into()),
            ("ready", "1 while /readyz is 200", sponsor.why_unready().is_none().into()),
            (
                "node_silence_seconds",
                "How long it has had no news of the time, of voids or of clones",
                silence.as_secs(),
            ),
        ] {
            all.register(name, help, ConstGauge::new(value));
        }
        let mut text = String::new();
        encode(&mut text, &all).expect("a string takes any text");
        text
    }
}
