# H514: a failed start told systemd that it was ready

- **State.** Fixed.
- **Found by.** Testing of deployments.
- **How it showed.** With the port taken, the node sent `READY=1` and then exited. A `NOTIFY_SOCKET` that began with `@` was never told.
- **Cause.** It reported before the pool's recovery, so that a long one would not time out. The library took every name for a path.
- **Fix.** It reports once its ports are open, and until then asks for more time every 20 s. It sends the datagram itself.
- **Test.** The case `failed_start_tells_systemd_it_is_ready`, with a socket in systemd's place. The request for more time has no test.
- **Cost.** `systemctl start` waits for the recovery.
