use tidewire_client::Error;

use crate::node::{Node, network, until_status};
use crate::pipes::{shell, succeed};

#[tokio::test]
async fn a_trace_shows_the_path_along_a_line() {
    let first = Node::start("--no-discovery --listen {ip}:17400");
    let second = Node::start(&format!("--no-discovery --listen {{ip}}:17400 --seed {}", first.address()));
    until_status(&second, "peers", |peers| peers["upstream"] == 1).await;
    let id = network(&[&first]).submit(&[], b"payment").await.unwrap().id;
    until_status(&second, "transactions", |count| count == 1).await;
    let (third, stranger) = (Node::start(&format!("--no-discovery --seed {}", second.address())), Node::start(""));
    until_status(&third, "transactions", |count| count == 1).await;

    let apis = [&third, &stranger, &first, &second].map(Node::api).join(",");
    let (status, output, errors) = shell(&apis, &format!("tidewire trace {id} | cut -c13-"));
    assert_eq!(status, 0, "{errors}");
    let lines = Vec::from_iter(output.lines());
    assert_eq!(lines[0], format!("{} submitted", first.api()));
    assert!(lines[1].starts_with(&format!("  {} ", second.api())), "{output}");
    assert!(lines[2].starts_with(&format!("    {} ", third.api())), "{output}");
    assert_eq!(lines[3], format!("{} has no record of it", stranger.api()));
    assert!(succeed(&third, &format!("tidewire trace {id}")).ends_with(&format!(" at {}\n", second.address())));
    assert_eq!(shell(&stranger.api(), &format!("tidewire trace {id}")).0, 1);
}

#[tokio::test]
async fn what_a_restarted_peer_had_comes_by_the_repair_and_only_the_operator_is_told() {
    let mut holder = Node::start("--listen {ip}:17400");
    let first = Node::start(&format!("--seed {}", holder.address()));
    let id = network(&[&first]).submit(&[], b"payment").await.unwrap().id;
    until_status(&holder, "transactions", |count| count == 1).await;
    drop(first);
    holder.stop();
    holder.restart();
    assert_eq!(holder.client().trace(&id).await.unwrap().hop, None);

    let (token, file) = ("correct-horse-battery-staple", tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, token).unwrap();
    let node = Node::start(&format!("--seed {} --admin-token-file {}", holder.address(), file.path().display()));
    until_status(&node, "transactions", |count| count == 1).await;
    assert!(matches!(node.client().trace(&id).await, Err(Error::Refused { status: 403, .. })));
    assert_eq!(node.client().with_token(token).unwrap().trace(&id).await.unwrap().hop.unwrap().way, "repaired");
}
