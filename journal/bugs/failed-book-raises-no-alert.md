# A book that was no longer written raised no alert

**Found by** an independent test.

**How it showed.** The book's own volume filled. Members' questions failed from then on, and every metric was that of a sound archive.

**Cause.** The metrics read only the log's index.

**Fix.** `lockledger_archive_book_lag_seconds` gives the age of the oldest saved log that the book lacks. `BookBehind` fires above five minutes, and the runbook has its cases.

**Test.** `TestABookThatCannotBeWrittenShowsItsLagAndKeepsItsLog`, and the alert's case in `deploy/alerts_test.yml`.

**Cost.** Each scrape lists the book's directories. Operators must install the new `alerts.yml`.

**Not taken.** The age of the book's last batch would also rise in every outage of the cluster, and would miss a hole.

**Left.** A failure to count an hour is still only logged. A claim replays that hour.
