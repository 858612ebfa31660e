# T271: a wiped dialler's callback was too short to write off its names

- **State:** fixed.
- **Found by:** Testing of the fixes of serving.
- **How it showed:** A dialler was wiped amid a backlog, linked elsewhere, and called its listener back for 0.2 s. That had no debt left, but 278 missing IDs, and refused digests for the 130 s that were watched.
- **Cause:** Names were written off only after 30 s on one link, and a listener said `Owed` only for a debt.
- **Fix:** It says so for names too, and the 30 s add up over links.
- **Test:** `a_wiped_dialler_calls_back_until_its_names_are_written_off`, and the case `wiped_diallers_callback_settles_nothing`.
- **Cost:** Two visits, the first of 30 s.
- **Not built:** Counting from the first brief visit. No comparison fits into one, so that could write off what the dialler still holds.
