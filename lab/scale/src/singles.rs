//! One gateway, offered single submissions by thousands of clients that do not wait for each other, beside a follower.
//!
//! The schedule ignores the replies. A submission takes an idle connection or opens another, and is timed from when it was
//! due. None is sent twice, and a child is sent whatever has become of its parent. The node is then killed, and must still
//! list all that it accepted. With `--streams`, the same submissions go over a few streams of the Rust client.

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_client::{Answer, Client, SubmitOptions};
use tidewire_transaction::{Lifetime, TransactionId};

use crate::node::Node;
use crate::times::Times;
use crate::traffic::{now_ms, transaction};

/// A client opens no more than so many, since a node is usually allowed 20,000 files. The rest wait, with their time running.
const CONNECTIONS_MAX: usize = 16_000;
/// Parents are drawn from the last so many that a thread has sent.
const RECENT: usize = 100;
/// Longer than a child waits for its parent.
const DRAIN_TIME: Duration = Duration::from_secs(11);

#[derive(Args)]
pub struct Options {
    /// Submissions a second.
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u64).range(1..))]
    rate: u64,
    /// The connections that are open from the start, and are used in rotation.
    #[arg(long, default_value_t = 4000)]
    connections: usize,
    /// So many streams, in place of those.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    streams: Option<u64>,
    #[arg(long, default_value = "10s", value_parser = tidewire_node::parse_duration)]
    duration: Duration,
    /// How many of this program's cores the gateway gets. Its peer and its clients have the rest.
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// The build to measure.
    #[arg(long, default_value = "tidewire")]
    program: String,
}

pub async fn measure(folder: &Path, options: Options) -> Result<()> {
    let Options { rate, connections, streams, duration, cores, program } = options;
    rlimit::increase_nofile_limit(u64::MAX)?;
    let allowed = sched_getaffinity(None)?;
    let allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    ensure!((1..allowed.len()).contains(&cores), "of {} cores, the gateway cannot have {cores}", allowed.len());
    run_on(&allowed[..cores])?;
    let mut node = Node::start_as(&program, &[], &folder.join("gateway"), Lifetime::default(), &[]).await?;
    run_on(&allowed[cores..])?;
    let peer = Node::start_as(&program, &[], &folder.join("peer"), Lifetime::default(), &[&node]).await?;

    let (api, threads) = (node.client.address().parse()?, (allowed.len() - cores).saturating_sub(1).clamp(1, 12));
    let follower = std::thread::spawn(move || follow(api, ""));
    let connect = |_| Crowd::connect(api, connections / threads, CONNECTIONS_MAX / threads);
    let crowds = (0..if streams.is_some() { 0 } else { threads }).map(connect);
    let crowds = crowds.collect::<Result<Vec<_>>>()?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (spent, interval) = (node.cpu_time()?, Duration::from_secs_f64(threads as f64 / rate as f64));
    let runs = crowds.into_iter().map(|crowd| {
        let cores = allowed[cores..].to_vec();
        tokio::task::spawn_blocking(move || run_on(&cores).and_then(|()| crowd.offer(interval, duration)))
    });
    let streams = streams.unwrap_or(0);
    let streamed = (0..streams).map(|_| {
        let (cores, interval) = (allowed[cores..].to_vec(), Duration::from_secs_f64(streams as f64 / rate as f64));
        tokio::task::spawn_blocking(move || run_on(&cores).and_then(|()| stream(api, interval, duration)))
    });
    let mut all = Tally::default();
    for run in Vec::from_iter(runs.chain(streamed)) {
        let Tally { times, accepted, in_time, connections } = run.await??;
        times.into_iter().for_each(|(answer, times)| all.times.entry(answer).or_default().extend(times));
        all.accepted.extend(accepted);
        (all.in_time, all.connections) = (all.in_time + in_time, all.connections + connections);
    }
    let (spent, megabytes) = (node.cpu_time()? - spent, node.peak_megabytes()?);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let relayed = peer.held().await?;
    drop(peer);
    node.crash().await?;

    let (reached, micros) = (all.in_time as f64 / duration.as_secs_f64(), spent.as_micros() as f64);
    let (opened, micros) = (all.connections, micros / all.accepted.len() as f64);
    println!(
        "offered {rate}, accepted {reached:.0} tx/s on {opened} connections; {micros:.1} µs of CPU each, {megabytes} MB"
    );
    all.times
        .into_iter()
        .for_each(|(answer, times)| println!("  {:>8} {answer}: {}", times.len(), Times::from_iter(times)));
    let lacking = |listed: &HashSet<u64>| all.accepted.iter().filter(|id| !listed.contains(&short(id))).count();
    let (followed, lags) = follower.join().expect("it does not panic")?;
    println!("  followed after {}, all but {}; the peer holds {relayed}", Times::from_iter(lags), lacking(&followed));
    let lost = lacking(&follow(api, "?follow=false&partial=true")?.0);
    ensure!(lost == 0, "after a kill, {lost} that were accepted are missing");
    Ok(())
}

/// For this thread, and the threads and processes that it starts.
fn run_on(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

fn short(id: &TransactionId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| id.hash[at]))
}

/// Reads the feed until it ends. Returns what was in it, and how long after its admission each came.
fn follow(api: SocketAddr, query: &str) -> Result<(HashSet<u64>, Vec<Duration>)> {
    let (mut stream, mut listed, mut lags) = (std::net::TcpStream::connect(api)?, Vec::new(), Vec::new());
    stream.write_all(format!("GET /v1/admissions{query} HTTP/1.0\r\n\r\n").as_bytes())?;
    for line in BufReader::with_capacity(1 << 20, stream).lines().map_while(Result::ok) {
        let id = line.split_once(r#""id":""#).and_then(|(_, rest)| rest.get(..80)?.parse::<TransactionId>().ok());
        listed.extend(id.as_ref().map(short));
        let admitted = line.split_once(r#""admitted_at_ms":"#).and_then(|(_, rest)| rest.get(..13)?.parse().ok());
        lags.extend(admitted.map(|at_ms| Duration::from_millis(now_ms().saturating_sub(at_ms))));
    }
    Ok((listed.into_iter().collect(), lags))
}

/// Offers the schedule over one stream. No child comes before its parent, so the answers are awaited in order.
#[tokio::main(flavor = "current_thread")]
async fn stream(api: SocketAddr, interval: Duration, duration: Duration) -> Result<Tally> {
    let stream = Client::new(&api.to_string())?.open_stream(SubmitOptions::default()).await?;
    let ((sent, mut unanswered), end) = (tokio::sync::mpsc::unbounded_channel(), Instant::now() + duration);
    let send = async move {
        let (mut random, mut recent, mut due) = (SmallRng::from_os_rng(), VecDeque::new(), Instant::now());
        while due < end {
            tokio::time::sleep_until(due.into()).await;
            let (now, now_ms) = (Instant::now().min(end).min(due + 1000 * interval), now_ms());
            while due < now {
                let payment = transaction(now_ms, recent.make_contiguous(), &mut random);
                recent.truncate(RECENT - 1);
                recent.push_front(*payment.id());
                drop(sent.send((stream.submit(payment), due)));
                due += interval;
            }
            tokio::task::yield_now().await;
        }
    };
    let mut tally = Tally { connections: 1, ..Tally::default() };
    let count = async {
        while let Some((answer, due)) = unanswered.recv().await {
            match answer.await {
                Ok(Answer::Accepted { id, .. }) => {
                    tally.note("accepted", due);
                    tally.accepted.push(id);
                    tally.in_time += usize::from(Instant::now() < end);
                }
                Ok(Answer::Busy { detail }) => tally.note(&detail, due),
                Ok(_) => tally.note("refused otherwise", due),
                Err(_) => tally.note("never answered, or never sent", due),
            }
        }
    };
    tokio::join!(send, count);
    Ok(tally)
}

/// The clients of one thread.
struct Crowd {
    api: SocketAddr,
    poll: Poll,
    /// By token. One that has ended is `None`.
    connections: Vec<Option<Connection>>,
    idle: VecDeque<usize>,
    /// How many more it may open.
    spare: usize,
    tally: Tally,
}

struct Connection {
    stream: TcpStream,
    unsent: Vec<u8>,
    received: Vec<u8>,
    /// What it waits for the answer to, and when that was due.
    request: Option<(TransactionId, Instant)>,
}

#[derive(Default)]
struct Tally {
    /// By answer.
    times: BTreeMap<String, Vec<Duration>>,
    accepted: Vec<TransactionId>,
    /// Those that were accepted before the schedule ended.
    in_time: usize,
    connections: usize,
}

impl Crowd {
    fn connect(api: SocketAddr, count: usize, most: usize) -> Result<Self> {
        let (connections, idle, tally) = Default::default();
        let mut crowd = Self { api, poll: Poll::new()?, connections, idle, spare: most.max(count), tally };
        for _ in 0..count {
            // A node keeps only so many connections that have never asked for anything.
            let mut stream = std::net::TcpStream::connect(api)?;
            stream.write_all(b"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")?;
            ensure!(stream.read(&mut [0; 1024])? > 0, "the node has hung up");
            stream.set_nonblocking(true)?;
            let token = crowd.add(TcpStream::from_std(stream))?;
            crowd.idle.push_back(token);
        }
        Ok(crowd)
    }

    fn add(&mut self, mut stream: TcpStream) -> Result<usize> {
        let token = self.connections.len();
        self.poll.registry().register(&mut stream, Token(token), Interest::READABLE | Interest::WRITABLE)?;
        self.connections.push(Some(Connection { stream, unsent: Vec::new(), received: Vec::new(), request: None }));
        (self.spare, self.tally.connections) = (self.spare - 1, token + 1);
        Ok(token)
    }

    fn offer(mut self, interval: Duration, duration: Duration) -> Result<Tally> {
        let (mut random, mut recent, mut events) =
            (SmallRng::from_os_rng(), VecDeque::new(), Events::with_capacity(256));
        let (mut due, end) = (Instant::now(), Instant::now() + duration);
        while Instant::now() < end + DRAIN_TIME
            && (due < end || self.connections.iter().flatten().any(|it| it.request.is_some()))
        {
            let now = Instant::now().min(end);
            // Replies are read between a few requests, or a thread that is behind would open connections for nothing.
            for _ in 0..64 {
                let Some(token) = (due < now).then(|| self.take_connection()).transpose()?.flatten() else { break };
                let payment = transaction(now_ms(), recent.make_contiguous(), &mut random);
                recent.truncate(RECENT - 1);
                recent.push_front(*payment.id());
                let connection = self.connections[token].as_mut().context("an idle connection is open")?;
                let head =
                    "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/octet-stream";
                write!(connection.unsent, "{head}\r\nContent-Length: {}\r\n\r\n", payment.size())?;
                connection.unsent.extend_from_slice(payment.bytes());
                connection.request = Some((*payment.id(), due));
                due += interval;
                self.advance(token, false, end);
            }
            let is_behind = due < now && (self.spare > 0 || !self.idle.is_empty());
            // It does not wait for replies, since on loopback it is their sender who would pay for waking it.
            if !is_behind && events.iter().count() < events.capacity() {
                std::thread::sleep(Duration::from_micros(200));
            }
            let _ = self.poll.poll(&mut events, Some(Duration::ZERO));
            events.iter().for_each(|event| self.advance(event.token().0, event.is_readable(), end));
        }
        let waiting = self.connections.iter().flatten().filter_map(|it| Some(it.request?.1));
        let unsent = std::iter::successors(Some(due), |&due| Some(due + interval)).take_while(|&due| due < end);
        waiting.chain(unsent).for_each(|due| self.tally.note("never answered, or never sent", due));
        Ok(self.tally)
    }

    fn take_connection(&mut self) -> Result<Option<usize>> {
        let idle = std::iter::from_fn(|| self.idle.pop_front()).find(|&token| self.connections[token].is_some());
        if idle.is_some() || self.spare == 0 { Ok(idle) } else { self.add(TcpStream::connect(self.api)?).map(Some) }
    }

    fn advance(&mut self, token: usize, is_readable: bool, end: Instant) {
        let Some(connection) = &mut self.connections[token] else { return };
        if connection.exchange(is_readable).is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            connection.request.inspect(|&(_, due)| self.tally.note("hung up on", due));
            (self.connections[token], self.spare) = (None, self.spare + 1);
        } else if let Some((id, due)) = connection.request.take_if(|_| connection.received.ends_with(b"}\n")) {
            if !connection.received.starts_with(b"HTTP/1.1 409") {
                let sent_at = Instant::now() - Duration::from_millis(now_ms().saturating_sub(id.created_ms));
                self.tally.note("accepted or busy, timed from its sending", sent_at);
            }
            if connection.received.starts_with(b"HTTP/1.1 200") {
                self.tally.note("accepted", due);
                self.tally.accepted.push(id);
                self.tally.in_time += usize::from(Instant::now() < end);
            } else {
                let reply = String::from_utf8_lossy(&connection.received);
                let detail = reply.rsplit_once(r#""detail":""#).and_then(|(_, rest)| rest.split([';', '"']).next());
                self.tally.note(detail.unwrap_or(&reply), due);
            }
            connection.received.clear();
            self.idle.push_back(token);
        }
    }
}

impl Connection {
    fn exchange(&mut self, is_readable: bool) -> std::io::Result<()> {
        while !self.unsent.is_empty() {
            let size = self.stream.write(&self.unsent)?;
            self.unsent.drain(..size);
        }
        if is_readable {
            // No answer is so long.
            let mut buffer = [0; 2048];
            let size = Some(self.stream.read(&mut buffer)?).filter(|&size| size > 0).ok_or(ErrorKind::UnexpectedEof)?;
            self.received.extend_from_slice(&buffer[..size]);
        }
        Ok(())
    }
}

impl Tally {
    fn note(&mut self, answer: &str, due: Instant) {
        match self.times.get_mut(answer) {
            Some(times) => times.push(due.elapsed()),
            None => _ = self.times.insert(answer.into(), vec![due.elapsed()]),
        }
    }
}
