//! A link to a node of the legacy network: payments both ways over TCP, each behind its length in 4 bytes.
//!
//! A bridge relies on one thing. The node sends all that it holds and then whatever it admits, parents first.

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::Payment;

const PAYMENT_SIZE_MAX: u32 = 100_000;

/// The half of a link that reads.
pub struct Reader(BufReader<OwnedReadHalf>);

/// The half of a link that writes.
pub struct Writer(BufWriter<OwnedWriteHalf>);

/// Makes a link of a connection.
pub fn link(stream: TcpStream) -> Result<(Reader, Writer)> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok((Reader(BufReader::new(reader)), Writer(BufWriter::new(writer))))
}

/// Dials a node.
pub async fn dial(address: &str) -> Result<(Reader, Writer)> {
    link(TcpStream::connect(address).await.with_context(|| format!("cannot dial the legacy node {address}"))?)
}

impl Reader {
    /// Waits for the next payment. After an error, or if it is cancelled, the link is of no more use.
    pub async fn receive(&mut self) -> Result<Payment> {
        let size = self.0.read_u32().await.context("the legacy link has ended")?;
        ensure!(size <= PAYMENT_SIZE_MAX, "the legacy node sent a payment of {size} bytes");
        let mut bytes = vec![0; size as usize];
        self.0.read_exact(&mut bytes).await.context("the legacy link has ended")?;
        Payment::parse(bytes.into()).context("the legacy node sent what is not a payment")
    }
}

impl Writer {
    /// Sends these payments, in order.
    pub async fn send(&mut self, payments: &[Payment]) -> Result<()> {
        for payment in payments {
            self.0.write_u32(payment.bytes().len() as u32).await?;
            self.0.write_all(payment.bytes()).await?;
        }
        Ok(self.0.flush().await?)
    }
}
