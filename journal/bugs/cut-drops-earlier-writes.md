# The cut before a bad write dropped another shard's earlier payment

An independent test of restores found this. A running archive had saved one shard's file, and not yet the other's. `history` gave a cut in which the second shard ended where its files did. A later restore to it dropped a payment from 3 s before the bad write.

The merge took the end of what it could read for the end of the log, whether the cause was a late file, damage or witnesses that were down.

Now a shard's place is known only if its log reaches the batch's time, or a majority of its witnesses has said since that the log ends there. Otherwise the cut is `(unknown)`.
`restore` [refuses such a cut](feed-cursor-restores-to-no-one-time.md) too, which covers those that 0.4.0 printed. An archive that is stopped reads one batch beyond the present, so that an idle shard's log reaches past the others' last writes.

`TestTheEndOfAnArchiveIsNotTheEndOfTheLog` fails without the fix. The cost is that no cut lies beyond the end of the shortest shard's archive.

Three tests expected a cut for a write that came after another shard's last batch, which is this bug. The two that make their own logs now end them with one more idle batch, and assert what they did.
`TestReleasedArchivesAreRestoredByCut` cannot lengthen its fixtures, so for such a write it checks the same replay, after which the cut may be refused.

## Earlier writes in the bad write's own batch

A cut still drops those. They were not acknowledged before the bad write, since a batch's calls are all answered from one certificate. So the cut is of one moment.
A cut inside a batch would be a state that no witness has had: a batch runs in three passes, which do not follow the order of its frames.
