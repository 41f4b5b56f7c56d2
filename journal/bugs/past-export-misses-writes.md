# `export --at` lacked writes that were acknowledged before its moment

**Found by** an independent test, under the same faults as [until-drops-acknowledged-writes](until-drops-acknowledged-writes.md).

**How it showed.** The export exited 0 without writes that were acknowledged up to tens of milliseconds before the moment. A statement gave them that late time too.

**Cause.** Both took the end of a narrow range for the exact time. Only the start is sure to be no later than the acknowledgement.

**Fix.** Both go by [the start](../one-date.md). The export refuses only where even that could drop an acknowledged write: a range of over 500 ms with a time missing and no certificate of its own, or a batch with the times of less than a majority.

**Not chosen.** Refusing every moment inside such a range would end all exports of a busy cluster while one witness is down.

**Test.** `TestAMomentHasEveryWriteAcknowledgedBeforeItWhicheverTimesAreMissing`, which also demands that most moments get an export.

**Cost.** While a witness's times are missing, a statement shows times up to 100 ms earlier than 0.6.0 did. Books keep whole ranges, so old ones get the new dates too.
