//! Linux's own account of TCP sockets, by `sock_diag(7)`. It takes no privilege.

use anyhow::{Result, bail};
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, IPPROTO_TCP, TCP_ESTABLISHED};
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use socket2::{SockFilter, SockRef};
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;
use tidewire_scenario::Traffic;

use super::sockets::{Connection, Counts};

/// `SKNLGRP_INET_TCP_DESTROY`.
const TCP_CLOSURES: u32 = 1;
/// The kernel makes no larger datagram.
const DATAGRAM_SIZE_MAX: usize = 32 << 10;
/// Room for some thousands of closures, as when many nodes are killed at once. `net.core.rmem_max` may allow less.
const QUEUE_SIZE: usize = 16 << 20;
const WAIT_MAX: Duration = Duration::from_secs(1);

/// Shows every IPv4 connection from this local address, or from any if it is unspecified.
pub fn list(from: Ipv4Addr, mut each: impl FnMut(Connection)) -> Result<()> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: AF_INET,
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::INFO,
        states: StateFlags::all() - StateFlags::LISTEN - StateFlags::TIME_WAIT,
        socket_id: SocketId::new_v4(),
    }));
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    request.finalize();
    let mut buffer = vec![0; request.buffer_len()];
    request.serialize(&mut buffer);
    buffer.extend(only_from(from));
    let length = buffer.len() as u32;
    buffer[..4].copy_from_slice(&length.to_ne_bytes());
    let socket = Socket::new(NETLINK_SOCK_DIAG)?;
    socket.send(&buffer, 0)?;
    buffer.reserve(DATAGRAM_SIZE_MAX);
    loop {
        buffer.clear();
        socket.recv(&mut buffer, 0)?;
        if !parse(&buffer, &mut each)? {
            return Ok(());
        }
    }
}

/// An attribute with a program of one condition. Without it, each host on a loopback interface would read the others' sockets too.
fn only_from(address: Ipv4Addr) -> Vec<u8> {
    /// `INET_DIAG_REQ_BYTECODE` and `INET_DIAG_BC_S_COND`.
    const PROGRAM: u16 = 1;
    const IF_SOURCE: u8 = 7;
    /// A jump to the program's end accepts a socket, and one beyond it does not.
    const LENGTH: u16 = 16;
    const ANY_PORT: i32 = -1;
    let prefix_bits = if address.is_unspecified() { 0 } else { 32 };
    let header = [(4 + LENGTH).to_ne_bytes(), PROGRAM.to_ne_bytes()].concat();
    let jumps = [[IF_SOURCE, LENGTH as u8], (LENGTH + 4).to_ne_bytes()].concat();
    [&header[..], &jumps, &[AF_INET, prefix_bits, 0, 0], &ANY_PORT.to_ne_bytes(), &address.octets()].concat()
}

/// Tells of each connection as the kernel lets go of it, with its final counts.
pub struct Closures {
    socket: Socket,
    buffer: Vec<u8>,
}

impl Closures {
    /// For the connections with these local ports. Others, however many, take no room in the queue.
    pub fn subscribe(ports: Range<u16>) -> Result<Self> {
        let mut socket = Socket::new(NETLINK_SOCK_DIAG)?;
        socket.bind_auto()?;
        SockRef::from(&socket).attach_filter(&only(ports))?;
        socket.add_membership(TCP_CLOSURES)?;
        SockRef::from(&socket).set_recv_buffer_size(QUEUE_SIZE)?;
        SockRef::from(&socket).set_read_timeout(Some(WAIT_MAX))?;
        Ok(Self { socket, buffer: Vec::with_capacity(DATAGRAM_SIZE_MAX) })
    }

    /// Shows the next, if it comes soon. Fails if the kernel has had no room for some.
    pub fn wait(&mut self, each: impl FnMut(Connection)) -> Result<()> {
        self.buffer.clear();
        match self.socket.recv(&mut self.buffer, 0) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(()),
            outcome => outcome.map_err(Into::into).and_then(|_| parse(&self.buffer, each).map(drop)),
        }
    }
}

/// A program in classic BPF that lets through the messages about these local ports.
fn only(ports: Range<u16>) -> [SockFilter; 5] {
    const LOAD_HALF_WORD: u16 = 0x28;
    const JUMP_IF_AT_LEAST: u16 = 0x35;
    const KEEP_BYTES: u16 = 0x06;
    /// After netlink's header, and the first four fields of `inet_diag_msg`.
    const PORT_OFFSET: u32 = 20;
    [
        SockFilter::new(LOAD_HALF_WORD, 0, 0, PORT_OFFSET),
        SockFilter::new(JUMP_IF_AT_LEAST, 0, 2, ports.start.into()),
        SockFilter::new(JUMP_IF_AT_LEAST, 1, 0, ports.end.into()),
        SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
        SockFilter::new(KEEP_BYTES, 0, 0, 0),
    ]
}

/// Returns whether more is to come.
fn parse(mut datagram: &[u8], mut each: impl FnMut(Connection)) -> Result<bool> {
    while !datagram.is_empty() {
        let message = NetlinkMessage::<SockDiagMessage>::deserialize(datagram)?;
        datagram = datagram.get((message.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
        match message.payload {
            NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(it)) => {
                connection(&it).into_iter().for_each(&mut each)
            }
            NetlinkPayload::Done(_) => return Ok(false),
            other => bail!("the kernel answered {other:?}"),
        }
    }
    Ok(true)
}

/// What is left of a connection that has closed, or is yet to open, has no counts.
fn connection(InetResponse { header, nlas }: &InetResponse) -> Option<Connection> {
    let info = nlas.iter().find_map(|it| if let Nla::TcpInfo(info) = it { Some(info) } else { None })?;
    let id = &header.socket_id;
    Some(Connection {
        cookie: u64::from_ne_bytes(id.cookie),
        local: (id.source_address, id.source_port).into(),
        peer: (id.destination_address, id.destination_port).into(),
        is_established: header.state == TCP_ESTABLISHED,
        counts: Counts {
            traffic: Traffic {
                received: info.bytes_received,
                sent: info.bytes_sent.saturating_sub(info.bytes_retrans),
            },
            packets: info.segs_in.into(),
            resent: info.total_retrans.into(),
        },
        unread: header.recv_queue.into(),
        round_trip: Duration::from_micros(info.rtt.into()),
        silent_for: Duration::from_millis(info.last_ack_recv.into()),
    })
}
