# After a short outage, most waiting writes were never sent

Found by an independent test of the Go client.

**How it showed.** After a pause of 2 s, 1,200 to 1,800 of 2,000 waiting calls hung until their deadlines, while new ones took milliseconds. `Close` did not end them.

**Cause.** An overloaded session skips requests whose deadline is under six rounds away. For writes it went by the last round alone, which was the whole outage. And a skipped request was put in no list.

**Fix.** A round counts for at most four times the one before, as it does for the pacer. Skipped requests are kept. They are sent, newest first, when nothing else waits and the crowd has passed, and are
ended with all others that are unsent. Sending them back as soon as the queue is empty would undo the skipping, since that is what empties it.

**Test.** `TestSkippedRequestsAreSentOrEnded`, which failed before. Since [nothing is skipped](later-calls-pass-waiters.md), it is `TestHurriedRequestsAreSentOrEndedIfNoCallHasFailed`.

**Cost.** An overloaded client keeps its skipped requests until a while after their deadlines.
