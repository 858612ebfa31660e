//! A node behind a proxy that ends TLS.

use std::sync::Arc;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use crate::node::Node;
use crate::pipes::shell;

/// Its port, and its certificate, which is for `localhost`.
async fn start_proxy(api: String) -> (u16, String) {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    #[allow(deprecated, reason = "ring is the only provider here")]
    let config = ServerConfig::builder().with_no_client_auth();
    let config = config.with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into()).unwrap();
    let (acceptor, listener) = (TlsAcceptor::from(Arc::new(config)), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (handshake, node) = (acceptor.accept(client), TcpStream::connect(api.clone()));
            tokio::spawn(async { tokio::io::copy_bidirectional(&mut handshake.await?, &mut node.await?).await });
        }
    });
    (port, identity.cert.pem())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_commands_speak_https_to_a_host_whose_certificate_they_trust() {
    let node = Node::start("");
    let ((port, certificate), (_, another)) = (start_proxy(node.api()).await, start_proxy(node.api()).await);
    let run = |host: &str, trusted: &str, script: &str| {
        let trust = format!("echo '{trusted}' >trusted.pem; unset SSL_CERT_DIR; export SSL_CERT_FILE=trusted.pem");
        shell(&format!("https://{host}:{port}"), &format!("{trust}; {script}"))
    };
    let all = "printf secret | tidewire submit | tidewire get; tidewire watch -f lines | head -1; tidewire status >&2";
    let (status, output, errors) = run("localhost", &certificate, all);
    assert_eq!((status, output.as_str()), (0, "secretsecret\n"), "{errors}");

    for (host, trusted) in [("127.0.0.1", certificate.as_str()), ("localhost", &another), ("localhost", "")] {
        let (status, _, errors) = run(host, trusted, "printf stolen | tidewire submit --patience 0s");
        assert!(status != 0 && errors.contains("certificate"), "{errors}");
    }
    assert_eq!(node.client().status().await.unwrap().transactions, 1);
}
