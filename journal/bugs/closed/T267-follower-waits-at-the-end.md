# T267: the TypeScript follower waited 5 s at its end

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** W332's fix caused it.
- **Cause.** The page after the listing waited for news.
- **Fix.** Only a follower that follows waits.
- **Test.** The case `typescript_follower_waits_five_seconds_at_the_end`.
- **Cost.** None.
