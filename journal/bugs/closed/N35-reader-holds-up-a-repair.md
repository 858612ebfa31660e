# N35: a program that only read damaged files kept a full pool from being mended

- **State:** fixed. It came with the leases for [L15](L15-removed-while-being-copied-back.md).
- **How it showed:** Each segment of a real, nearly full pool of 16 MiB had two pages zeroed, and was held open for reading, as by a backup. After 75 s the node still lacked 130 of 6,550 payments that its peer held, was not ready, and said `busy`.
  Its pool took 27 MB. It recovered once the files were closed. Before the leases it took 8 s.
- **Cause:** A write lease is refused if anybody else has the file open, even to read it, so no partial file gave up any room.
- **Fix:** The store asks for a read lease, before it opens the file for writing itself. Only a writer stands in the way of that.
- **Test:** `a_partial_file_keeps_its_room_for_a_writer_but_not_for_a_reader`.
- **Cost:** One more `open` for each partial file whose room is wanted.
- **Attacked:** Real nodes with full pools lost none of 1,000 from a copy over other bytes that paused for 72 s beside a reader: through a write-only descriptor, through a mapping whose descriptor was closed,
  across a kill of the node, and when it closed the file and opened it again to write at its own offsets.
