//! The connections between nodes, which a partition can cut.

use anyhow::Result;
use std::net::{Ipv4Addr, SocketAddr};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Default)]
pub struct Lines {
    /// A bit for each node, which tells its side.
    sides: watch::Sender<u64>,
    tasks: JoinSet<()>,
}

impl Lines {
    /// Returns the address at which the first node reaches the second.
    pub async fn join(&mut self, [from, to]: [usize; 2], listener: SocketAddr) -> Result<SocketAddr> {
        let (port, sides) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, self.sides.subscribe());
        let (address, is_cut) = (port.local_addr()?, move |sides: &u64| (sides >> from ^ sides >> to) & 1 == 1);
        self.tasks.spawn(async move {
            while let Ok((mut near, _)) = port.accept().await {
                let mut sides = sides.clone();
                let carry = async move {
                    let mut far = TcpStream::connect(listener).await?;
                    near.set_nodelay(true).and(far.set_nodelay(true))?;
                    copy_bidirectional(&mut near, &mut far).await
                };
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _ = async { sides.wait_for(is_cut).await.is_ok() } => {}
                        _ = carry => {}
                    }
                });
            }
        });
        Ok(address)
    }

    /// Zero heals it.
    pub fn partition(&self, sides: u64) {
        self.sides.send_replace(sides);
    }
}
