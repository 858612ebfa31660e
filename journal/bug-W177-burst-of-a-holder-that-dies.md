# W177: the rest of a burst is denied once its holder has been dead for 30 s

- **State:** open. The first 30 s are cured by [W173](bug-W173-burst-behind-a-thin-uplink.md).
- **Found by:** the attack on the fixes of the clients.
- **How it shows:** One of a node's two seeds accepts 3,000 payments behind a line of 100 kB/s, and is killed after flooding them for 4.5 s. The node holds 258. It denied the rest at once, and now does from 30 s on. After 5.7 s of flooding it never does.
- **Cause:** By reading: the holder's answers wait behind the burst, so no comparison has shown it yet. Announcements are not entered in the record, and a peer whose answers are only late leaves no debt.
- **Tried:** Nothing beyond W173. A debt of all stamps for each such peer would be [H81](bug-H81-silent-death-leaves-a-debt.md) again. What is left to try is a debt of just the slices in which it has announced its own clients' payments, and the node has not had them.
- **Test:** The case `burst_is_denied_once_its_holder_dies` is expected to fail. It watches for 40 s.
