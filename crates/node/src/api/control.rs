//! The control socket, by which a command on the node's machine gets the node's own admin token, or asks for a reload.
//!
//! It is an abstract Unix socket, named after the API's address. So a command needs to know only that address, and nothing
//! needs room on a disk. Such a name has the same scope as the port, a network namespace, and the node holds it only while it
//! holds the port. So a token that is found under an address is sent to the node that made it. No proxy of TCP leads here.
//!
//! The kernel says who is calling. Only the node's user and root are served, who could read its folder or signal it anyway.
//!
//! A caller writes one line, `token` or `reload`. The answer is `ok` or `error`, a space, and text up to the close.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinSet;
use tracing::warn;

use super::SharedTokens;
use crate::Config;

/// Further callers wait in the kernel's queue.
const CALLERS_MAX: usize = 32;
const REQUEST_BYTES_MAX: u64 = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// In a user namespace, this stands for every user who has no number there.
const OVERFLOW_UID: u32 = 65_534;

/// A run of `tidewire reload` that waits to hear how that went.
pub struct ReloadRequest(oneshot::Sender<Result<String, String>>);

impl ReloadRequest {
    /// Gives the command what to print: what was done, or why nothing was.
    pub fn answer(self, outcome: Result<String, String>) {
        let _ = self.0.send(outcome);
    }
}

#[derive(Clone)]
pub(crate) struct Control {
    pub tokens: SharedTokens,
    reloads: mpsc::Sender<ReloadRequest>,
    requests: Arc<Mutex<mpsc::Receiver<ReloadRequest>>>,
    /// The node's user, unless others would pass for that one.
    user: Option<u32>,
}

impl Control {
    pub fn new(config: &Config) -> Self {
        let (reloads, requests) = mpsc::channel(1);
        let has_all_users = || std::fs::read_to_string("/proc/self/uid_map").is_ok_and(|it| it.contains("4294967295"));
        let user = Some(rustix::process::geteuid().as_raw()).filter(|&user| user != OVERFLOW_UID || has_all_users());
        Self { tokens: SharedTokens::new(config), reloads, requests: Arc::new(requests.into()), user }
    }

    pub async fn reload_request(&self) -> ReloadRequest {
        self.requests.lock().await.recv().await.expect("this has a sender")
    }

    /// Opens the socket for an API at this address. The future serves it, and closes it when it is dropped.
    pub(super) fn open(self, api: SocketAddr) -> impl Future<Output = ()> {
        let listener = UnixListener::bind(format!("\0tidewire/{}/{}", api.ip().to_canonical(), api.port()));
        let listener = listener.inspect_err(|error| {
            warn!("cannot open the control socket, so commands need --admin-token-file, and a reload SIGHUP: {error}");
        });
        async move {
            let Ok(listener) = listener else { return std::future::pending().await };
            let mut callers = JoinSet::new();
            loop {
                tokio::select! {
                    Some(_) = callers.join_next() => {}
                    caller = listener.accept(), if callers.len() < CALLERS_MAX => match caller {
                        Ok((caller, _)) if self.admits(&caller) => _ = callers.spawn(self.clone().serve(caller)),
                        // A stranger gets no task, and must not keep this thread by calling without end.
                        Ok(_) => tokio::task::yield_now().await,
                        Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                    },
                }
            }
        }
    }

    fn admits(&self, caller: &UnixStream) -> bool {
        caller.peer_cred().is_ok_and(|caller| caller.uid() == 0 || Some(caller.uid()) == self.user)
    }

    async fn serve(self, mut caller: UnixStream) -> io::Result<()> {
        let (mut request, mut reader) = (String::new(), BufReader::new((&mut caller).take(REQUEST_BYTES_MAX)));
        tokio::time::timeout(REQUEST_TIMEOUT, reader.read_line(&mut request)).await??;
        let outcome = match request.trim_end() {
            "token" => self.tokens.get().own_text().ok_or("this node has an `admin-token-file`".into()),
            "reload" => self.reload().await.unwrap_or(Err("the node is stopping".into())),
            _ => Err("this release knows no such request".into()),
        };
        let answer = outcome.map_or_else(|why| format!("error {why}"), |text| format!("ok {text}"));
        caller.write_all(answer.as_bytes()).await
    }

    async fn reload(&self) -> Option<Result<String, String>> {
        let (answer, answered) = oneshot::channel();
        self.reloads.send(ReloadRequest(answer)).await.ok()?;
        answered.await.ok()
    }
}
