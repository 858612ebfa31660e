# L15: a segment's file was removed while it was still being copied back

- **State:** fixed, by [no longer reading such files](../../decisions/only-the-node-writes.md). All but the last section describes the design that this replaced.
- **How it showed:** By reading, and then in tests: of a file that was being put back, only the half that was there when the node first looked was salvaged.
  The rest was lost with the file, and `mv` from another file system removes the original. A start during the copy also took the file for a damaged segment, or for the torn end of the log, and cut it, sealed it and replaced it.
- **Cause:** The store took a file for all that it would ever be. Nothing tells one that was cut short from a copy that has paused.
- **Fix:** A file that may lack records is neither written to nor destroyed. It is kept as partial until all that it could hold has expired, and read again whenever it changes.
  A stop looks at it once more before the all-clear.
- **Test:** The case `start_during_a_copy`, which lost 50 of 100. The store's `partial.rs`, and `a_file_is_not_removed_while_it_is_still_being_copied_back` with the next two in its `quarantine.rs`.
- **Cost:** A file that was cut short or has lost a page takes its room for two to three lifetimes, or until that is needed, and is read some forty times. A repair reads its segment once more.
- **Failed attempts:** Keeping the file until its size and CRC had not changed for a minute. That missed starts, longer pauses, a copy whose end comes first, and a read that failed, which counted as zeros.
- **For want of room:** At first such a file gave way after a minute in a full pool, and the case `copy_pauses_in_a_full_pool` lost 500 of 1,000. Keeping it whole would let widespread damage take half the room for hours, and a copy cannot be told from a file that was cut short.
  But the pool has all its intact records, so it is now *hollowed*: holes are punched where those lie, and the copy goes on in the same file. So a full pool keeps every such file, and so does a hole of under 4 KiB, if it is blank.
  The tests are `nor_should_a_copy_be_lost_for_want_of_room` and those after it. The lengths of a pool's files can now add up to more than `--max-pool-size`, though their blocks do not. A stop gives no all-clear beside over 256 MiB of them, hollow or not.
- **Asking the system:** A full pool still removed a copy if the file system had no holes, or it was made in many places at once or over other bytes than zeros, which looks like damage. And one that went on just as its zeros were punched lost what it wrote.
  Nobody opens a partial file by its random name, so only whoever has it open already can add to it. The store now asks Linux whether anybody has, by taking a lease and giving it back, and leaves such a file alone. A repair also keeps an open file that lacks only a few bytes.
  Where there are no leases, a file gives up nothing but its intact records. The tests are `nor_if_the_file_system_has_no_holes`, `nor_if_it_is_written_over_other_bytes_than_zeros`, `nor_if_it_is_written_in_many_places_at_once`,
  `nor_if_it_does_not_tell_whether_a_file_is_open`, `no_hole_is_punched_where_a_copy_may_be_about_to_write` and `unless_somebody_has_the_file_open_and_may_yet_mend_it`.
  It costs one `unsafe` call, and room: a file that anybody has open [for writing](N35-reader-holds-up-a-repair.md) keeps all of its own, so clients get `busy` sooner. Without leases, damage keeps [more](N33-repair-on-a-full-disk.md).
- **A copy that appends:** One that closed the file, and later opened it by name to append the rest, added that to the mended segment, at other offsets than its checksums are for. The case `copy_goes_on_by_appending` lost 500 of 1,000, and 667 with two pauses.
  But a record's header has its origin, so no shift need be guessed. A file that goes on after its index is now put in quarantine and not sealed, and there a record also counts if it is intact by its origin. The one in which the copy paused was joined from the two files.
  The tests are `the_rest_should_arrive_even_if_the_copy_opens_the_file_again_to_append_it` and the next. It costs one more reading of a file in quarantine, if another of the same segment is set aside.
  That case now loses none. Nor did real nodes with three pauses: stopped or killed at each, with a full pool, a chain, payments of 20 kB, or a file that stayed open.
- **One rule for a copy in order:** A search among the ways to go on after a pause (`copying.rs`) showed that joining pieces was not enough. A copy that seeks lost records in 24 seeds of 24, and one that resumes by the file's length in 4.
  All those losses came from taking the file's name, or its room. So a file that ends early now keeps its name, its length and its last bytes, whatever the system says of writers, and its intact start serves as the segment.
  The guessing at shifts and the joining of pieces are deleted. The four searches pass, and so does `nor_if_it_has_no_holes_and_hides_the_writer`, which was expected to fail.
  It costs a `.rest` file and a second name. What expires in such a file gives up its room only with the whole segment, and without holes only after two to three lifetimes. A program that adds up the sizes in `pool` counts it twice, though `du` does not.
- **Given its length first:** Zeros at the end of a file no longer count, so such a copy ends early like any other. In a full pool the zeros go once nobody has the file open: they are punched out, or cut off where there are no holes, and a copy goes on at its own offset either way.
  The tests are the case `preallocated_copy_goes_on_by_name`, `nor_one_that_gives_it_its_length_first`, `one_that_was_given_its_length_first_gives_up_its_zeros_once_it_is_closed_and_may_go_on_by_name`, and `nor_should_it_if_that_one_has_given_the_file_its_length_first`, which was expected to fail.
  It costs this: if damage has zeroed a segment's end, a backup that reads the file keeps those zeros' room meanwhile.
- **Out of order, once the node has missed the file:** Such a file has no place in the log, and its records are salvaged anyway. So it now keeps its name if it lacks records at a blank sector, even once it is sealed.
  The search `nor_one_that_writes_out_of_order_once_the_store_has_missed_the_file` failed before, and passes 300 seeds. A partial file is also read again as soon as its time of modification changes. It costs this: without holes, such a file keeps its room for two to three lifetimes.
- **Why no way can be enforced:** A write is not put to the node. Root ignores modes, only root can make a file immutable, and a lease lasts only while the node runs. Nor may it refuse, since it promises to cope with a copy straight into place.
  The runbook gives commands that take the place of nothing, and [a plain rename](L53-putting-back-overwrites.md) is safe too.
- **Still open, and why no fix is possible in a full pool:** Take a file with a blank stretch and something behind it. In one run a disk has lost that page, and in the other a copy that writes out of order has yet to fill it. The store sees the same in both.
  In the first it must fetch what is lost, within its size. Its records then have to lie somewhere else, under the segment's name, where earlier releases look, and without holes the old file has to go. In the second that is just what loses the rest.
  It serves the damage, which takes no mistake by an operator. So such a copy can lose records if it opens the file again by name, or if the pool is full and no lease shows its writer, as through NFS 3. `nor_should_it_if_that_one_writes_out_of_order` is expected to fail.
  **With room to spare, if the node has not missed the file,** a copy that goes on by name loses the records in which its pieces meet: one to three of 100, in 19 seeds of 24. `nor_should_it_if_the_store_has_not` is expected to fail.
  An attempt had a start give up the place of any unsealed file with a blank gap, and salvage its records. One seed of the 24 still lost a record, and a file whose end has come is not scanned by a start at all.
  It was not kept: one lost page would give every follower its whole segment again, and take that room twice. A fix is not shown to be impossible here. The other way, to mend every lost page into a `.rest` and again when room gets short, was not built.
  A copy in order fares the same on a file system without links, if its original is damaged, or if it goes over a file that a running node has open. Only what the node lacks can then be lost.
  A `cp` of an older backup over a segment destroys the only copy of what came later, before the node can know. With room for a second there is [a spare](L64-copy-over-a-segment-written-again.md).
- **Attacked:** Fifty kills of a loaded node with a nearly full pool left no partial file, and its stop gave the all-clear. 0.1.0 opens a folder that has one, and the reverse works too.
  720 seeds of the store's faults passed with one more, a file that is cut short and later whole again, once the model allowed for salvage and asked for summaries.
- **Attacked again:** That found [L32](L32-copy-that-pauses-often.md) and [N33](N33-repair-on-a-full-disk.md). Each segment of a real, full pool of 16 MiB was damaged, in six ways, and once on a file system without holes. All came back, and each stop gave its all-clear. 0.1.0 served a folder with 30 hollow files.
  Their lengths came to 31.7 MB at most. A pool at its very brim keeps about 12 kB of each, and so fetched 62 payments too few where it had fetched 8 too few. Its blocks went 1% over its size for a moment, as they had before.
  That a record is synced elsewhere before it is punched out was only read.
- **The leases, attacked:** That found [N35](N35-reader-holds-up-a-repair.md) and the copy that appends. Real nodes with full pools lost nothing of a paused copy over other bytes, on ext4 and overlayfs, nor of one through a mapping whose descriptor was closed.
  A node without privileges mended every segment while another process opened its files without a break, and no `open` took over 20 ms.
- **The copy that appends, attacked:** In 36 runs of real nodes, with stops and kills, what was appended was the rest, the rest with flipped bits or a gap, an overlap, two copies, another pool's segment, a payload that holds one,
  or the rest of a segment of 0.1.0. In four it went to the wrong segment. Nothing was listed twice or that had not been accepted, and every intact record that reached its own segment was served.
  Eight sound folders, half of them written by 0.1.0 in turn, had nothing set aside. 384 fresh seeds of each of the store's two searches for faults passed. Failing reads during an append were not tried.

## The fix that ended it

- **Fix:** Only the node writes in its pool. A file that it has missed, or has rewritten under another name, is foreign when it comes back: reported, never read, changed or removed. `tidewire import` restores it.
- **Test:** The case `copies_into_the_pool_are_left_alone`, and the store's `foreign.rs`. On `c1710f9c` the case's files are changed.
- **What remains is damage:** a file that is incomplete under a name that the manifest lists when the node starts, or a copy over the segment that is being written. The node cannot tell either from a file that was cut short, and mends it.
  So restore a whole folder before the start, and single files by import.
