//! Servers that follow a script.

use std::sync::Arc;
use std::time::SystemTime;
use tidewire_client::Transaction;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

pub type Connection = BufReader<TcpStream>;

/// Gives the script each request's head and body, and the connection to answer on. Returns the address.
pub async fn serve<F>(script: impl Fn(String, Vec<u8>, Connection) -> F + Send + Sync + 'static) -> String
where
    F: Future<Output = Option<()>> + Send,
{
    let (listener, script) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(script));
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut stream, script, mut head) = (BufReader::new(stream), script.clone(), String::new());
            tokio::spawn(async move {
                while !head.ends_with("\r\n\r\n") {
                    stream.read_line(&mut head).await.ok().filter(|&size| size > 0)?;
                }
                let size = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                let mut body = vec![0; size.unwrap_or(0)];
                stream.read_exact(&mut body).await.ok()?;
                script(head, body, stream).await
            });
        }
    });
    address
}

pub async fn reply(mut stream: Connection, status: u16, body: &str) -> Option<()> {
    let text =
        format!("HTTP/1.1 {status} Scripted\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    tokio::io::AsyncWriteExt::write_all(&mut stream, text.as_bytes()).await.ok()
}

/// Takes the whole frames from the start of these bytes.
pub fn take_frames(bytes: &mut Vec<u8>) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    while let Some(end) = bytes.first_chunk().map(|size| 4 + u32::from_be_bytes(*size) as usize)
        && end <= bytes.len()
    {
        frames.push(bytes.drain(..end).skip(4).collect());
    }
    frames
}

/// The members of an OK, without its braces.
pub fn ok_for(bytes: &[u8]) -> String {
    let id = *Transaction::parse(bytes.to_vec().into()).unwrap().id();
    format!(r#""code":"accepted","id":"{id}","expires_at_ms":1"#)
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}
