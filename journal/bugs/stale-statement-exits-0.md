# `statement` exited 0 without acknowledged payments

**Found by** an independent test.

**How it showed.** With the book's disk full, `statement --books` printed the old lines and exited 0. So did `--archive` on a stopped archive, for a period that lay wholly after its end and had a `--to` in the future.

**Cause.** The command had a test of its own, which looked at the reach only if `--to` was given and past. By design it also stopped at the end of a book that was far behind, with a note.

**Fix.** The command uses [the one rule](../whole-answers.md). It no longer stops at the book's end: it waits for a running keeper's book, and otherwise replays the rest.

**Test.** `TestEachWayOfAskingGivesAllThatWasAcknowledgedOrRefuses`, and the script `books`.

**Cost.** A statement without `--to` waits up to ten seconds for a running archive, and fails if that saves nothing. Scripts that gave a stopped archive a `--to` in the future must leave it out.

**Kept.** A stopped archive that is asked without `--to` answers up to its end, unless that is before `--from`. That is how a copy is read years later.
