//! Looking up names, with a resolver that may be slower than a dial is allowed to be.
//!
//! A resolver waits 5 s for each name server that is down. A dial that waited for that would keep its slot from others,
//! and for long, since only a few look-ups run at once. So the dial fails, and the late answer is kept for the next.
//!
//! Anybody can introduce names whose server is silent. So each name that the operator has given has a thread of its own.
//!
//! Names that are outside the DNS never get to the resolver, which would tell a name server whom the node wants.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tidewire_protocol::{Address, DIAL_TIMEOUT, Policy};
use tokio::sync::{Semaphore, oneshot};

use super::LinkError;
use crate::blocking::BlockingPool;

/// Longer than any pause between two dials of a seed or a lost peer.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// More than come in that time, from the few look-ups that run at once and are late.
const KEPT_MAX: usize = 256;
/// For all the pins, and as many seeds.
const OWN_THREADS_MAX: usize = 128;

type Resolver = fn(&str) -> io::Result<Vec<SocketAddr>>;
type Answers = BTreeMap<Address, (Instant, Vec<SocketAddr>)>;

/// Clones share the answers.
#[derive(Clone)]
pub(crate) struct Lookups {
    resolver: Resolver,
    threads: BlockingPool,
    /// For each of the operator's names, the one permit to run its thread.
    reserved: Arc<Mutex<BTreeMap<Address, Arc<Semaphore>>>>,
    /// Those that no dial has fetched in time, with when each came.
    late: Arc<Mutex<Answers>>,
}

impl Lookups {
    pub fn at_most(count: usize) -> Self {
        let resolver = |name: &str| name.to_socket_addrs().map(Iterator::collect);
        Self { resolver, threads: BlockingPool::at_most(count), reserved: Arc::default(), late: Arc::default() }
    }

    pub fn reserve_threads(&self, policy: &Policy) {
        let mut reserved = self.reserved.lock().expect("panics abort");
        let names = policy.pinned.iter().chain(&policy.seeds).map(|it| &it.address).filter(|it| it.socket().is_none());
        let permit = |name| reserved.get(name).cloned().unwrap_or_else(|| Semaphore::new(1).into());
        *reserved = names.take(OWN_THREADS_MAX).map(|name| (name.clone(), permit(name))).collect();
    }

    pub(super) async fn find(&self, name: &Address) -> Result<Vec<SocketAddr>, LinkError> {
        match name.loopback_port() {
            Some(port) => return Ok(vec![(Ipv4Addr::LOCALHOST, port).into(), (Ipv6Addr::LOCALHOST, port).into()]),
            None if name.needs_a_proxy() => return Err(LinkError::NeedsProxy),
            None if name.is_invalid() => return Err(LinkError::InvalidName),
            None => {}
        }
        if let Some((_, found)) = self.with_late(|late| late.get(name).cloned()) {
            // The name may have moved since, which the next dial has to learn.
            let (lookups, name) = (self.clone(), name.clone());
            tokio::spawn(async move { lookups.find_anew(&name).await });
            return Ok(found);
        }
        self.find_anew(name).await
    }

    async fn find_anew(&self, name: &Address) -> Result<Vec<SocketAddr>, LinkError> {
        let found = tokio::time::timeout(DIAL_TIMEOUT, self.look_up_in_turn(name.clone())).await??;
        self.with_late(|late| late.remove(name));
        Ok(found)
    }

    async fn look_up_in_turn(&self, name: Address) -> io::Result<Vec<SocketAddr>> {
        let (lookups, reserved) = (self.clone(), self.reserved.lock().expect("panics abort").get(&name).cloned());
        let Some(reserved) = reserved else { return self.threads.run(move || lookups.look_up(name)).await? };
        let (permit, (tell, told)) = (reserved.acquire_owned().await, oneshot::channel());
        std::thread::Builder::new()
            .name("look-up".into())
            .spawn(move || (tell.send(lookups.look_up(name)), permit).0)?;
        told.await.map_err(io::Error::other)?
    }

    /// Blocks. The answer counts as late until it has been fetched.
    fn look_up(&self, name: Address) -> io::Result<Vec<SocketAddr>> {
        let found = (self.resolver)(&name.to_string())?;
        self.with_late(|late| (late.len() < KEPT_MAX).then(|| late.insert(name, (Instant::now(), found.clone()))));
        Ok(found)
    }

    fn with_late<T>(&self, visit: impl FnOnce(&mut Answers) -> T) -> T {
        let mut late = self.late.lock().expect("panics abort");
        late.retain(|_, (at, _)| at.elapsed() < KEPT_FOR);
        visit(&mut late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_that_is_too_late_for_one_dial_serves_a_later_one() {
        let resolver = |_: &str| {
            std::thread::sleep(2 * DIAL_TIMEOUT);
            Ok(vec![SocketAddr::from(([192, 0, 2, 1], 7400))])
        };
        let (lookups, name) = (Lookups { resolver, ..Lookups::at_most(1) }, "seed.example.org:7400".parse().unwrap());
        let mut dials = 0;
        while lookups.find(&name).await.is_err() {
            dials += 1;
            assert!(dials < 20, "no dial gets the answer");
        }
    }

    #[tokio::test]
    async fn a_pin_is_looked_up_while_other_names_have_taken_all_shared_threads() {
        let lookups = Lookups { resolver: |_| Ok(Vec::new()), ..Lookups::at_most(0) };
        let name: Address = "relay.example.org:7400".parse().unwrap();
        assert!(lookups.find(&name).await.is_err());
        lookups.reserve_threads(&Policy { pinned: vec![name.clone().into()], ..Policy::default() });
        assert!(lookups.find(&name).await.is_ok() || lookups.find(&name).await.is_ok());
    }

    #[tokio::test]
    async fn names_outside_the_dns_never_get_to_the_resolver() {
        let lookups = Lookups { resolver: |name| panic!("{name} is looked up"), ..Lookups::at_most(1) };
        let find = async |name: &str| lookups.find(&name.parse().unwrap()).await;
        for name in ["a.onion:1", "A.ONION.:1", "a.b32.i2p:1", "a.alt:1"] {
            assert!(matches!(find(name).await, Err(LinkError::NeedsProxy)), "{name}");
        }
        assert!(matches!(find("a.invalid.:1").await, Err(LinkError::InvalidName)));
        assert!(find("a.localhost.:1").await.unwrap().iter().all(|it| it.ip().is_loopback()));
    }

    #[tokio::test]
    async fn an_answer_that_is_in_time_is_not_kept() {
        let lookups = Lookups { resolver: |_| Ok(Vec::new()), ..Lookups::at_most(1) };
        let was_in_time = lookups.find(&"seed.example.org:7400".parse().unwrap()).await.is_ok();
        assert!(!was_in_time || lookups.with_late(|late| late.is_empty()));
    }
}
