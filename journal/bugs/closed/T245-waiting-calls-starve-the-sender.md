# T245: waiting calls took a TypeScript payer's processor

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** Of 300,000 that were handed over with `Promise.all`, most grew too old.
- **Cause.** Each call that waited for room polled every 10 ms, and had been stamped already.
- **Fix.** They wait in a queue (`room.ts`), and are stamped when their turn comes.
- **Test.** The case `typescript_waiting_calls_starve_the_sender`.
- **Cost.** None.
