# A client asked for a large reply from witnesses that lacked it

Found by an independent test of the [fix for large replies](large-replies-collapse-the-client.md), which had caused it.

**How it showed.** A site with its own witnesses lost the leader. Each reply of over 16 KiB then took 2.1 s in place of 31 ms.

**Cause.** The one whole copy was asked of the nearest witness, and then of the next at each time-out. Those were cut off too.

**Fix.** It is asked of the last witness that has sent a countersignature.

**Test.** `TestALargeReplyComesFromAWitnessThatHasIt`.

**Cost.** The first large reply may take one more time-out, if no witness has yet delivered anything.
