//! Measures how fast one running node accepts 400-byte transactions, durably.
//!
//! `cargo run --release --example intake -- API CONNECTIONS BATCH_SIZE RATE SECONDS`
//!
//! A batch size of 1 sends single requests. Each request is timed from when it was due, so a node that falls behind
//! the rate cannot hide it.

use std::error::Error;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};
use tidewire_node::{SystemClock, WallClock};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const SIZE: usize = 400;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [api, connections, batch_size, rate, seconds] = &arguments[..] else {
        return Err("expected API CONNECTIONS BATCH_SIZE RATE SECONDS".into());
    };
    let (connections, batch_size): (usize, usize) = (connections.parse()?, batch_size.parse()?);
    let (rate, seconds): (usize, usize) = (rate.parse()?, seconds.parse()?);
    let start = Instant::now();
    let due = |request| start + Duration::from_secs_f64((request * batch_size) as f64 / rate as f64);
    let schedule = |first| (first..rate * seconds / batch_size).step_by(connections).map(due);

    let clients = thread::scope(|scope| {
        let spawn = |first| scope.spawn(move || submit(api, batch_size, schedule(first)));
        let clients: Vec<_> = (0..connections).map(spawn).collect();
        clients.into_iter().map(|client| client.join().expect("no client panics")).collect::<Result<Vec<_>>>()
    });
    let mut answers = clients?.concat();
    answers.sort();
    let accepted: usize = answers.iter().map(|(_, accepted)| accepted).sum();
    let (sent, per_second) = (answers.len() * batch_size, accepted as f64 / start.elapsed().as_secs_f64());
    let [p50, p99] = [50, 99].map(|percent| answers[answers.len() * percent / 100].0);
    println!("accepted {accepted} of {sent}, {per_second:.0} tx/s; answered in {p50:.1?} at p50, {p99:.1?} at p99");
    Ok(())
}

/// For each request, how long it took and how many transactions were accepted.
fn submit(api: &str, batch_size: usize, schedule: impl Iterator<Item = Instant>) -> Result<Vec<(Duration, usize)>> {
    let mut connection = BufReader::new(TcpStream::connect(api)?);
    connection.get_ref().set_nodelay(true)?;
    let exchange = |due: Instant| {
        let request = request(batch_size);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        connection.get_mut().write_all(&request)?;
        let accepted = read_answer(&mut connection)?.matches(r#""accepted""#).count();
        Ok((due.elapsed(), accepted))
    };
    schedule.map(exchange).collect()
}

fn request(batch_size: usize) -> Vec<u8> {
    let (path, prefix) = match batch_size {
        1 => ("transactions", &[][..]),
        _ => ("batches", &(SIZE as u32).to_be_bytes()[..]),
    };
    let length = batch_size * (prefix.len() + SIZE);
    let mut request =
        format!("POST /v1/{path} HTTP/1.1\r\nHost: node\r\nContent-Length: {length}\r\n\r\n").into_bytes();
    let header = [prefix, &[1], &SystemClock.unix_ms().to_be_bytes(), &[0]].concat();
    let mut payload = [0; SIZE - 10];
    for _ in 0..batch_size {
        rand::fill(&mut payload[..]);
        request.extend(&header);
        request.extend(payload);
    }
    request
}

fn read_answer(connection: &mut BufReader<TcpStream>) -> Result<String> {
    let mut head = String::new();
    while connection.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).ok_or("the node hung up")?;
    let mut body = vec![0; length.parse()?];
    connection.read_exact(&mut body)?;
    Ok(String::from_utf8(body)?)
}
