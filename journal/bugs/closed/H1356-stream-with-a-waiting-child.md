# H1356: a stream whose child waited was closed unanswered

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** With 1,024 open files and 600 other clients, the node hung up on the stream, and then stored the child.
- **Cause:** A stream gave up its reserved seat once its parts were done, though their early children had no answer yet.
- **Fix:** It keeps a seat while any answer is due. While only children wait, that is a waiter's if one is free, so that such streams keep no submitter out.
- **Test:** The case `stream_with_a_waiting_child_is_closed_unanswered`.
