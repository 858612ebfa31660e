//! What an operator chooses.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidewire_protocol::{Address, PeerAddress};

use crate::owner::Owner;
use crate::peering::Peering;
use crate::state::network_file;
use crate::{ApiToken, CustomerConfig, OpenError, Origin, RelayConfig, Source, StartError, Validator, identity};

/// The settings of one node.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where it keeps its pool and its address book.
    pub data_dir: PathBuf,
    /// The most disk that the pool may take, in bytes.
    pub max_pool_size: u64,
    /// Where it serves HTTP. With port 0 the system picks one.
    pub api: SocketAddr,
    /// What clients must show, if anything.
    pub api_token: Option<ApiToken>,
    /// What whoever would change the node must show. Without one, the node makes one, and keeps it in its folder.
    pub admin_token: Option<ApiToken>,
    /// Clients with tokens of their own. With a list, even an empty one, a token is asked for.
    pub customers: Option<Vec<CustomerConfig>>,
    /// The web pages that may use the API as wallets.
    pub api_origins: Vec<Origin>,
    /// Where it accepts links, if it does. With port 0 the system picks one.
    pub listen: Option<SocketAddr>,
    /// The address at which others reach it, if that is not `listen`.
    pub advertise: Option<Address>,
    /// Listeners to start from. Its own address may be among them.
    pub seeds: Vec<PeerAddress>,
    /// Listeners to stay linked to, beside its usual links.
    pub pinned: Vec<PeerAddress>,
    /// Where it keeps its secret key. Without one, it has a new key at each start.
    pub key_file: Option<PathBuf>,
    /// A SOCKS5 proxy to dial through.
    pub proxy: Option<SocketAddr>,
    /// The near end of its dials, if it has no proxy and the system is not to choose.
    pub dial_from: Option<Source>,
    /// Whether a link that loses packets may ask the kernel for BBR.
    pub bbr: bool,
    /// The protocol's settings. Their `listens`, `advertised` and `has_proxy` are overruled by those above.
    pub relay: RelayConfig,
    /// The public key of the network's owner, if it has one. Every payment must then carry a grant that the owner has signed.
    pub owner: Option<[u8; 32]>,
    /// The network's own rule for what is valid. Without one, any payload is. With an owner, it sees only payments that are granted.
    pub validator: Option<Arc<dyn Validator>>,
    /// How many threads apply it. By default one for each core, up to 16.
    pub validator_threads: Option<NonZeroUsize>,
}

impl Config {
    /// A node for trying things out: with a pool of 1 GiB in this folder, on loopback at ports that the system picks, and
    /// with no seed.
    pub fn local(data_dir: impl Into<PathBuf>) -> Self {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        Self {
            data_dir: data_dir.into(),
            max_pool_size: 1 << 30,
            api: any_port,
            api_token: None,
            admin_token: None,
            customers: None,
            api_origins: Vec::new(),
            listen: Some(any_port),
            advertise: None,
            seeds: Vec::new(),
            pinned: Vec::new(),
            key_file: None,
            proxy: None,
            dial_from: None,
            bbr: true,
            relay: RelayConfig::default(),
            owner: None,
            validator: None,
            validator_threads: None,
        }
    }

    /// Finds what would keep a node from starting with these settings, as far as that takes no port and no look into its
    /// folder. It changes nothing.
    pub fn check(&self) -> Result<(), StartError> {
        let unusable = |error| Err(StartError::Pool(self.data_dir.clone(), error));
        if self.max_pool_size < tidewire_store::Config::SIZE_MIN {
            return unusable(OpenError::TooSmall(self.max_pool_size));
        }
        if self.data_dir.ancestors().any(Path::is_file) {
            return unusable(io::Error::from(io::ErrorKind::NotADirectory).into());
        }
        if let Some(listen) = self.listen.filter(|&listen| overlap(listen, self.api)) {
            return Err(StartError::Listen(listen, io::Error::other("the API has that port")));
        }
        let mut config = self.clone();
        Owner::install(&mut config)?;
        network_file::greeting_name(&config)?;
        Peering::check(self)?;
        self.key_file.as_deref().map_or(Ok(()), |path| identity::check(path, &self.data_dir))
    }

    pub(crate) fn asks_for_a_token(&self) -> bool {
        self.api_token.is_some() || self.customers.is_some()
    }

    /// What peers are told of a node that has opened this port.
    pub(crate) fn advertised(&self, listen: Option<SocketAddr>) -> Option<Address> {
        // For 0.0.0.0 they take the address that they see the node come from, which would be the proxy's.
        let listen = listen.filter(|listen| !listen.ip().is_unspecified() || self.proxy.is_none());
        self.advertise.clone().or(listen.map(Address::from))
    }
}

/// Whether they cannot both be listened on. A socket of IPv6 takes IPv4 too.
fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let covers = |wide: IpAddr, ip: IpAddr| wide == ip || wide.is_unspecified() && (wide.is_ipv6() || ip.is_ipv4());
    let (ip, other_ip) = (one.ip().to_canonical(), other.ip().to_canonical());
    one.port() != 0 && one.port() == other.port() && (covers(ip, other_ip) || covers(other_ip, ip))
}
