# H1458: one false status put a sponsor's book a year ahead

- **State:** fixed.
- **Found by:** a review of the code.
- **How it showed:** At one start a faulty node named a payment a year ahead. Beside an honest node the sponsor then said `later`, by 365 days.
- **Cause:** The newest payment's stamp went into the book with no upper bound.
- **Fix:** A status that names a payment more than 2 h 2 min ahead of its own clock confirms nothing. The sponsor does not start by it, so a book that really is so far behind is safe too. A smaller lie still costs that much time, and is logged.
- **Test:** The case `one_false_status_ruins_a_sponsors_book`.
