//! Answering requests for transactions, at the pace of each link.
//!
//! Requests queue here as entries, not bodies, and leave in parcels as the driver reports the earlier ones gone. So a
//! peer that reads slowly ties up little memory and slows nobody else. Bulk parcels are let out only a couple at a
//! time, which keeps a catch-up from queueing ahead of live traffic on the same link. Under the operator's cap the
//! links take turns, and all live traffic goes before any catch-up.

use rand::seq::SliceRandom;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Entry, Transaction};

use crate::context::{Context, Violation};
use crate::links::Links;
use crate::ration::Ration;
use crate::wire::{Lane, TRANSACTIONS_MAX};
use crate::{Instant, LinkId, MESSAGE_SIZE_MAX, Output, Parcel};

/// A parcel is closed once it holds this many bytes.
const PARCEL_SIZE: usize = 60 * 1024;
/// How many parcels may be with the driver for a link before the next of each lane must wait.
const LIVE_PARCELS_MAX: usize = 8;
const BULK_PARCELS_MAX: usize = 2;
/// The most requests that a peer may have open, and the most transactions in them. They cost at most 3.7 MB a link.
pub(crate) const REQUESTS_MAX: usize = 1024;
pub(crate) const REQUESTED_MAX: usize = 65_536;
/// The same for all peers together, in 11 MB. Beyond it, the one that has asked for most gets no more of that.
const ALL_REQUESTED_MAX: usize = 200_000;
/// Each link that is not read ties up a parcel or two, about 160 kB. So many may have been stuck for so long.
const STUCK_MAX: usize = 24;
const STUCK_AFTER: Duration = Duration::from_secs(3);

const _: () = assert!(PARCEL_SIZE * 11 / 10 + Transaction::SIZE_MAX < MESSAGE_SIZE_MAX, "a parcel must fit a message");

#[derive(Default)]
pub(crate) struct Uploads {
    /// Only links with something to send.
    links: BTreeMap<LinkId, Upload>,
    /// Only while the uplink is clogged.
    pub ration: Option<Ration>,
}

#[derive(Default)]
struct Upload {
    lanes: [VecDeque<Request>; 2],
    requested: usize,
    /// For each parcel that is with the driver, since when it has been waiting. A backlog is meant to take its time, so
    /// its parcels count only from when they were handed over.
    leaving: VecDeque<Instant>,
}

struct Request {
    entries: VecDeque<Entry>,
    since: Instant,
}

impl Uploads {
    /// Answers one request, even if with nothing.
    pub fn serve(
        &mut self,
        context: &mut Context,
        link: LinkId,
        lane: Lane,
        mut entries: Vec<Entry>,
    ) -> Result<(), Violation> {
        let upload = self.links.entry(link).or_default();
        upload.requested += entries.len();
        if upload.requested > REQUESTED_MAX || upload.lanes.iter().map(VecDeque::len).sum::<usize>() >= REQUESTS_MAX {
            return Err(Violation("too many open requests"));
        }
        entries.sort_unstable_by_key(|entry| entry.position);
        upload.lanes[lane as usize].push_back(Request { entries: entries.into(), since: context.now });
        upload.dispatch(context, link, &mut self.ration);
        if self.requested() > ALL_REQUESTED_MAX
            && let Some((&greediest, _)) = self.links.iter().max_by_key(|(_, upload)| upload.requested)
        {
            [Lane::Live, Lane::Bulk].into_iter().for_each(|lane| self.cancel(greediest, lane));
        }
        Ok(())
    }

    /// Empties the lane's requests. Each is still ended in its turn, so that both ends keep count.
    pub fn cancel(&mut self, link: LinkId, lane: Lane) {
        let Some(upload) = self.links.get_mut(&link) else { return };
        for request in &mut upload.lanes[lane as usize] {
            upload.requested -= std::mem::take(&mut request.entries).len();
        }
    }

    pub fn served(&mut self, context: &mut Context, link: LinkId) {
        let Some(upload) = self.links.get_mut(&link) else { return };
        upload.leaving.pop_front();
        upload.dispatch(context, link, &mut self.ration);
        if upload.leaving.is_empty() && upload.lanes.iter().all(VecDeque::is_empty) {
            self.links.remove(&link);
        }
    }

    pub fn tick(&mut self, is_clogged: bool, now: Instant) {
        self.ration = is_clogged.then(|| self.ration.take().unwrap_or_default());
        self.ration.iter_mut().for_each(|ration| ration.tick(now));
    }

    /// Lets out what the operator's cap held back.
    pub fn resume(&mut self, context: &mut Context) {
        if context.config.max_upload.is_none() {
            return;
        }
        for lane in [Lane::Live, Lane::Bulk] {
            let mut turns: Vec<_> = self.links.iter_mut().collect();
            turns.shuffle(&mut context.random);
            while !turns.is_empty() {
                turns.retain_mut(|(link, upload)| upload.dispatch_one(context, **link, lane, &mut self.ration));
            }
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// How long what is next to leave on a link has been waiting.
    pub fn delay(&self, link: LinkId, now: Instant) -> Duration {
        let oldest = self.links.get(&link).and_then(|upload| upload.leaving.iter().min());
        oldest.map_or(Duration::ZERO, |&since| now - since)
    }

    /// Whether all live traffic that a peer had requested by then has been handed to the network.
    pub fn has_answered(&self, link: LinkId, by: Instant) -> bool {
        self.links.get(&link).is_none_or(|upload| {
            let queued = upload.lanes[Lane::Live as usize].front().map(|request| &request.since);
            upload.leaving.iter().chain(queued).all(|&since| since > by)
        })
    }

    /// The link to close if too many are stuck: of those of the lowest rank, the one that has been for longest.
    pub fn deafest(&self, links: &Links, now: Instant) -> Option<LinkId> {
        let stuck = || self.links.keys().copied().filter(|&link| self.delay(link, now) > STUCK_AFTER);
        stuck().nth(STUCK_MAX)?;
        stuck().max_by_key(|&link| (Reverse(links.rank(link, now)), self.delay(link, now)))
    }

    /// How many transactions are waiting to be sent.
    pub fn requested(&self) -> usize {
        self.links.values().map(|upload| upload.requested).sum()
    }

    /// The links that have bulk requests waiting.
    pub fn catching_up(&self) -> impl Iterator<Item = LinkId> {
        self.links
            .iter()
            .filter(|(_, upload)| upload.lanes[Lane::Bulk as usize].iter().any(|it| !it.entries.is_empty()))
            .map(|(&link, _)| link)
    }
}

impl Upload {
    fn dispatch(&mut self, context: &mut Context, link: LinkId, ration: &mut Option<Ration>) {
        for lane in [Lane::Live, Lane::Bulk] {
            while self.dispatch_one(context, link, lane, ration) {}
        }
    }

    /// Returns whether a parcel could leave.
    fn dispatch_one(&mut self, context: &mut Context, link: LinkId, lane: Lane, ration: &mut Option<Ration>) -> bool {
        let parcels_max = if lane == Lane::Live { LIVE_PARCELS_MAX } else { BULK_PARCELS_MAX };
        let requests = &mut self.lanes[lane as usize];
        let Some(request) = requests.front_mut() else { return false };
        if self.leaving.len() >= parcels_max || !context.upload_cap.allows(lane, context.now) {
            return false;
        }
        let mut size = 0;
        let fitting = request.entries.iter().take(TRANSACTIONS_MAX).take_while(|entry| {
            let has_room = size < PARCEL_SIZE;
            size += entry.size as usize;
            has_room
        });
        let mut entries: Vec<_> = request.entries.drain(..fitting.count()).collect();
        let ends_request = request.entries.is_empty();
        if request.entries.len() < request.entries.capacity() / 2 {
            request.entries.shrink_to_fit();
        }
        self.requested -= entries.len();
        if let Some(ration) = ration {
            entries.retain(|entry| ration.lets_out(entry));
        }
        self.leaving.push_back(if lane == Lane::Live { request.since } else { context.now });
        if ends_request {
            requests.pop_front();
        }
        context.output(Output::Serve { link, parcel: Parcel { entries, lane, ends_request } });
        true
    }
}
