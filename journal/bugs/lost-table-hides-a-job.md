# A lost table made `job` and `audit --job` miss an id

Found by reading, during the work on [whole answers](../whole-answers.md).

**How it showed.** With one `jobs-N` file deleted from an archive that has no book, a look-up of an id in that file's log found nothing, and gave no error. Only `verify` noticed.

**Cause.** A look-up went by the tables that were there. A file of log without ids had none, so a lost table looked the same.

**Fix.** A look-up goes by the files of log. If one has no table, it reads that file, with no replay. Every file now gets a table, which also holds a key for the file's last batch. So a file that is lost together with its table shows too, and the search then meets the gap.
The extra keys are ordinary slots, and 0.6.0 reads such tables.

**What failed.** The first trial compared each span's files with the size in the index, which would have needed no new table. A trace of the existing tests showed a difference in every sound archive: the index leaves out 69 bytes of each file, except when a span is split.

**Test.** `TestALookUpMissesNoIDForALostFile`. `TestASearchGoesOnPastATableThatRotationTakes` used to demand an error for a listed table that could not be opened, and now demands the right answer.

**Cost.** One more small file and sync for each file of log without ids, and three probes of each table in place of one. In log that 0.6.0 archived, each look-up reads the files without ids.
There a file that is lost with its table still shows only in `verify`. A table whose bytes are altered has [its own page](altered-table-hides-a-job.md).
