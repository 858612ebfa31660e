# A token that the node makes, and commands find

- **The problem.** A node with no token gave the operator's routes to loopback, and so to all clients of a proxy on its machine ([H510](../bugs/closed/H510-a-proxy-gives-the-operators-rights.md)).
  A token ends that. But `tidewire import PATH --api IP:PORT` names no folder, and must still work, among many nodes on one machine.
- **The choice.** The node keeps a token in `admin-token`, for scripts. Commands get it from an abstract Unix socket that is named after the API's address, and serves the node's user and root.

Only the last option was built. The others were rejected by reasoning, and none has numbers.

| Option | Why not |
|---|---|
| Read the file in the default folder, as Bitcoin Core does | It fails for every other folder, and sends the default node's token to whatever `--api` names |
| A register of nodes in the user's home or runtime folder | The unit, a container and `sudo` each have another home, or none. An entry outlasts a killed node, and then points at a stranger |
| The node names its file over HTTP, and proves that it knows the token | A false server can relay that proof, unless it covers the address. It tells wallets a path, and fails if the disk had no room for the file |
| Find the port's process in `/proc` | `hidepid` hides it, and its folder may come from a flag, a variable or a file |
| **A socket named after the address** | Linux only. Elsewhere, commands take the file by `--admin-token-file` |

## What keeps the token from other servers

- The name and the port have one scope, a network namespace, and the node holds the name only while it holds the port.
- The client asks anew for each request, and keeps nothing. So a bridge also outlasts a wiped node, whose token is new.
- It sends the request to the very address under which it found the token. `localhost` may stand for two servers.
- A node on `0.0.0.0` or `[::]` is looked for only if the address is this machine's.
- Whoever takes the name first learns nothing, and is passed over, since the port is another user's ([H571](../bugs/closed/H571-another-user-answers-for-the-control-socket.md)). The file still works.

What is left: the node could die, and another server take its port, in the instant between the two connections.

## Other choices

- **The token outlasts a restart,** unlike Bitcoin Core's. A start on a full disk then writes nothing, and a script or a remote bridge can keep it. So a backup of the folder is a secret.
- **A token that the operator gives is never handed out.** The node has only its hash, and other nodes may share it.
- **`tidewire reload` uses the same socket.** The first plan was a route. But after the admin token's file has been replaced, the command would show the new token to a node that still demands the old.
- **A wrong guess:** that the socket belonged in the command's crate. A program that embeds a node needs it just as much.
