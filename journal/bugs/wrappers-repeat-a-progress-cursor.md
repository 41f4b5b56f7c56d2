# The wrappers gave the feed's last cursor twice

**Found by** `test_changes_come_once_with_their_old_values`, which failed once beside other tests.

**Cause.** The agent ends a page 10 ms after its first cursor. If its reader takes longer than that to close, the end comes in a page of its own, with the same cursor. The wrappers took every page without a commit for progress.
We found that by reading, and did not keep the two cursors of the failed run.

**Fix.** Both yield a cursor alone only if it differs from the last page's. It costs nothing.

**Test.** `test_an_end_in_a_page_of_its_own_repeats_no_cursor`. The TypeScript wrapper has the same change, and no test of it.
