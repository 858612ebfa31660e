//! What it takes to tell a client that a transaction is absent: the node has caught up, its peers then say no to that very ID, and
//! the node still has caught up.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::sync::Arc;
use tidewire_protocol::{Finding, Subject, Verdict};
use tidewire_transaction::TransactionId;

use super::Api;
use super::customer::Customer;
use crate::driver::{Ask, Asker, Request};
use crate::milestones::CaughtUp;

/// A client is known as a customer if the node asks for a token, and otherwise by its IP address.
impl FromRequestParts<Arc<Api>> for Asker {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Infallible> {
        let customer = request.extensions.get::<Arc<Customer>>().filter(|_| api.tokens.get().are_required);
        let address = request.extensions.get().map(SocketAddr::ip).filter(|_| customer.is_none());
        Ok(Self(BuildHasherDefault::<DefaultHasher>::new().hash_one((customer.map(|it| it.name()), address))))
    }
}

impl Api {
    /// Gives one finding for each subject, in their order. Read the pool afterwards.
    pub(super) async fn ask_peers(&self, asker: Asker, subjects: Vec<Subject>) -> Vec<Finding> {
        let count = subjects.len();
        if count == 0 {
            return Vec::new();
        }
        let findings = self.before_last_call(self.ask(|reply| Request::Ask(Ask { asker, subjects, reply })));
        findings.await.unwrap_or_else(|_| vec![Finding::Unknown; count])
    }

    /// `clock` tells a wallet to pay again, so it takes what a 404 does. Returns which of the submissions that may get it no peer knows.
    pub(super) async fn unknown_to_peers(
        &self,
        verdicts: &[(TransactionId, Verdict)],
        caught_up: CaughtUp,
    ) -> BTreeSet<TransactionId> {
        let oldest_ms = self.clock.unix_ms().saturating_sub(self.relay.lifetime.max_clock_error_ms);
        let misdated = verdicts.iter().filter(|(id, verdict)| match verdict {
            Verdict::MissingParents(_) => id.created_ms < oldest_ms,
            Verdict::Clock(time_ms) => self.may_be_repeat(id, *time_ms),
            _ => false,
        });
        let ids =
            Vec::from_iter(misdated.map(|(id, _)| *id).filter(|id| caught_up.holds_at(id.created_ms, &self.pool)));
        let findings = self.ask_peers(Asker::default(), ids.iter().copied().map(Subject::Id).collect()).await;
        ids.into_iter().zip(findings).filter(|(_, finding)| *finding == Finding::Absent).map(|(id, _)| id).collect()
    }

    /// Whether another node could have accepted it by this time. A wallet's clock may be ahead of its node's, and that of this one.
    pub(super) fn may_be_repeat(&self, id: &TransactionId, time_ms: u64) -> bool {
        id.created_ms <= time_ms.saturating_add(self.relay.lifetime.max_clock_error_ms.saturating_mul(2))
    }
}
