"""W171: After a restart a node denies nothing that the others held before its start, while a holder is in reach.

Each of eight listeners has two diallers, and is out of their reach for over five minutes, so that they dial only every 5 to 15 s.
One of them accepts a payment meanwhile. The listener is then restarted, and has to wait 17.5 s for them. It waits for only 3 to 6 s

- by default, if it was paused, and is stopped as it wakes (SIGTERM and SIGCONT, as systemd sends them);
- with --killed, if it is killed 0.2 s after it has woken;
- with --chmod, if it was cut off, and `chmod -R` is run on its folder before the start, as containers do with their volumes.

With --control it runs for 3 s after the pause, or there is no chmod. It takes six minutes.
With --pinned the holder has pinned the listener, and so backs off sooner: 45 s of pause will do.
"""

from harness import *

IS_CUT, IS_PINNED, denials = "--chmod" in sys.argv, "--pinned" in sys.argv, []


is_paused = []


def story(at, listener, holder, other, line, state):
    if IS_CUT:
        state["is_cut"] = True
        line.close()
    else:
        listener.process.send_signal(signal.SIGSTOP)
    other.kill()
    time.sleep(12 if IS_PINNED else 290)
    payment = holder.pay(make())
    time.sleep(30 + at)
    if IS_CUT:
        listener.stop()
        time.sleep(3)
        if not CONTROL:
            run(f"chmod -R u+rw {listener.folder}")
    else:
        is_paused.append(" T " in pathlib.Path(f"/proc/{listener.process.pid}/stat").read_text())
        # The holder's next dial is to meet the next run.
        state["is_cut"] = True
        line.close()
        if CONTROL or "--killed" in sys.argv:
            listener.process.send_signal(signal.SIGCONT)
            time.sleep(3 if CONTROL else 0.2)
            listener.kill()
        else:
            listener.process.send_signal(signal.SIGTERM)
            listener.kill(signal.SIGCONT)
    word = listener.recorded("diallers")[0].split()[-1]
    state["is_cut"] = False
    listener.start()
    other.start()
    began, denied = time.time(), []
    while time.time() - began < 40 and (status := listener.get(payment)) != 200:
        denied += [time.time() - began] * (status == 404)
        time.sleep(0.05)
    span = f"denied from {denied[0]:.1f} to {denied[-1]:.1f} s" if denied else "denied nothing"
    say(f"listener {at}: its list said `{word}`, {span}, had it after {time.time() - began:.1f} s")
    denials.append(bool(denied))


threads = []
for at in range(8):
    listener, state = Node(f"listener{at}", listens=True).start(), {"is_cut": False}
    line = Proxy(lambda listener=listener, state=state: None if state["is_cut"] else listener.address)
    holder = Node(f"holder{at}", "--no-discovery", *(["--peer", line.address] if IS_PINNED else [line])).start()
    other = Node(f"other{at}", "--no-discovery", listener).start()
    threads.append(threading.Thread(target=story, args=(at, listener, holder, other, line, state)))
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(8)
[it.start() for it in threads]
[it.join() for it in threads]
need(len(denials) == 8 and all(is_paused), "a listener did not stay paused")
sys.exit(1 if any(denials) else 0)
