# A longer retention refused every new undated id

After `members change --retention 24h`, a busy shard answered every new undated job with `ErrLapsed` for 23 hours. An independent test found it, before any release.

**Cause.** The client asked the shard to vouch that the id was not spent within the new retention. The shard had dropped all trace of those hours, rightly.
The opposite change was worse: a repeat that had waited since before a shorter retention asked about only the short one, and could be paid twice.

**Fix.** A request now says only when its call began. The ledger keeps the retentions that it has had, and works out what that call is owed. After a shortening it keeps the ids for one more minute, so that the calls under way get exact answers.

Clamping the client's question in the ledger would have needed no new field. But the ledger cannot tell a new call under a long retention from one that has waited long under a short one, and the second must not be clamped.

**Tests.** `TestAnotherRetentionRefusesNoNewUndatedJob` and `TestAnotherRetentionPaysNoWaitingRepeat`. Both failed first. `models/ids` has one fixed retention, and does not cover this.
