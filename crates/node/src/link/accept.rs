//! Inbound connections.
//!
//! Anyone can open a connection and then say nothing. If newcomers were refused while such connections fill the lobby,
//! a few hundred idle sockets would close the node to everyone. So a newcomer always gets in, at the expense of the
//! source that holds the most places.

use governor::clock::MonotonicClock;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tracing::debug;

use super::handshake::TIMEOUT;
use super::handshake_limit::HandshakeLimit;
use super::{Channel, LinkError, Network, News};
use crate::socket;

/// Handshakes under way at once: twice a listener's usual peers, at about 4 kB each.
const LOBBY_SIZE: usize = 256;

impl Network {
    /// Reports [`News::Connected`] for everyone who completes a handshake. Whether they may stay is up to the protocol.
    pub async fn accept(self, listener: TcpListener) {
        let mut lobby: Vec<(IpAddr, AbortHandle)> = Vec::new();
        let limit = HandshakeLimit::new(MonotonicClock);
        let mut priorities = self.priorities.subscribe();
        loop {
            let (stream, source) = socket::accept(&listener).await;
            drop(priorities.wait_for(|it| !it.puts_off_diallers).await);
            let owner = owner_of(source.ip());
            if !limit.allows(owner) {
                tokio::task::yield_now().await;
                continue;
            }
            // Meanwhile the others wait in the kernel's backlog.
            while let Err(wait) = limit.take_turn() {
                tokio::time::sleep(wait).await;
            }
            lobby.retain(|(_, handshake)| !handshake.is_finished());
            if lobby.len() >= LOBBY_SIZE {
                lobby.remove(first_of_the_commonest(lobby.iter().map(|(owner, _)| *owner))).1.abort();
            }
            let network = self.clone();
            let handshake = tokio::spawn(async move {
                match network.hear_out(stream).await {
                    Ok(Some(channel)) => network.report(News::Connected { channel, dialled: None }).await,
                    Ok(None) => {}
                    Err(error) => debug!(%source, %error, "a handshake failed"),
                }
            });
            lobby.push((owner, handshake.abort_handle()));
            // Established links get their turn between any two newcomers.
            tokio::task::yield_now().await;
        }
    }

    /// Returns nothing if the newcomer is a lane of some link.
    async fn hear_out(&self, stream: TcpStream) -> Result<Option<Box<Channel>>, LinkError> {
        let hearing = async {
            let Some(stream) = self.sort_out(stream).await? else { return Ok(None) };
            self.shake_hands(stream, None).await.map(Some)
        };
        tokio::time::timeout(TIMEOUT, hearing).await?
    }
}

/// Whoever has one IPv6 address has all those of its /64.
fn owner_of(source: IpAddr) -> IpAddr {
    match source.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn first_of_the_commonest(mut owners: impl Iterator<Item = IpAddr> + Clone) -> usize {
    let mut places = HashMap::<_, usize>::new();
    owners.clone().for_each(|owner| *places.entry(owner).or_default() += 1);
    let most = places.values().max();
    owners.position(|owner| places.get(&owner) == most).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evicted(sources: &[&str]) -> usize {
        first_of_the_commonest(sources.iter().map(|source| owner_of(source.parse().unwrap())))
    }

    #[test]
    fn the_source_with_the_most_places_loses_its_oldest() {
        assert_eq!(evicted(&["192.0.2.1", "192.0.2.2", "192.0.2.3"]), 0);
        assert_eq!(evicted(&["192.0.2.1", "192.0.2.2", "::ffff:192.0.2.2"]), 1);
        assert_eq!(evicted(&["2001:db8:0:1::1", "192.0.2.1", "2001:db8::1", "2001:db8::2"]), 2);
    }
}
