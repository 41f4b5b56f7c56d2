# An exhibit dated a certificate before its majority had signed

Found by an independent test, on real processes.

**How it showed.** Three of five witnesses were paused for 800 ms. The exhibit said CERTIFIED 2 ms after the call, and that the worker had it after 827 ms. An arbiter would read that the provider sat on the answer.

**Cause.** It gave the median of the certificate's three signers, but a majority exists only from the last. And a countersignature's time is when the header came, before the batch was saved. So stalled disks misled in the same way, by any amount.

**Fix.** A step has two times, SEEN and CERTIFIED, each that of the witness which completes a majority. The second comes from the witnesses' signed `Times`, which a maker now adds for every step. The file's format is the same.
A step that was answered without a ticket is dated by the same function. The second verifier reads no exhibit.

| option | why not |
|---|---|
| The certificate's last time, as CERTIFIED | It passes the test with pauses, and is wrong for stalled disks. |
| `Times` only where signers are over 100 ms apart | With stalled disks they are not apart. And no verifier could tell a prompt step from one whose `Times` were left out. |
| One time wherever a majority agrees, as before | A paused witness's time passes a fast clock's, and the two agree. A history tells that from a slow clock by [the batches before](audit-dates-a-second-early.md). An exhibit has none, so it gives the range. |

An upper bound on CERTIFIED is what blames the provider, so a range has one only if a majority's times are within a second of the last. Otherwise a slow clock may hide that its own witness signed late.

`Times` name the last batch of a stretch, and each part used to carry the headers up to there. Read from the witnesses, a stretch may have thousands. Now only its last step carries them, since a shard has one certified log.

**Tests.** `TestAnExhibitDatesNoCertificateBeforeItsMajoritySigned` and `TestAnExhibitHasTheRestOfALongStretchOnlyOnce`.
The tests of released exhibits compare the old `certified` with `seen`. In `TestAWrongClockMovesNoTimeInAnExhibit`, two cases with a slow signer now want the range, and two cases are new.

**Cost.** An old exhibit mostly proves only SEEN, and says "or later" for CERTIFIED. One slow clock gives every step a range, whose end is right. A new exhibit is larger by the witnesses' times and the rest of each stretch's headers.

**What no rule can see.** Two stories have the same bytes as a healthy majority beside one faulty witness. In one, a slow clock's witness is held up for just as long as it is slow, while the rest of a majority is held up too.
In the other, a fast clock agrees with a paused witness, and the prompt witness's times are missing.
Both give an exact time that is 5 s wrong in `TestADelayThatEqualsAClocksErrorMisdatesNoExhibit`, and were the known issue `equal-delay-misdates-an-exhibit`.

## The second fix: agreement proves nothing

The rule above still guessed, since it took a majority that agrees for a majority that is right. All that the fault model gives is that of any majority one clock is right, and that any witness may be late.
A history now goes by [the same rule](../../docs/audit.md#how-a-batch-is-dated).

- CERTIFIED lies between the lowest and the highest time of signing. It has an upper end only if every witness gives its time, since only then are a majority of the times sure to be right. That ends the first story, which blamed the provider.
- SEEN lies between the lowest time and the one that completes a majority. So some witness had the batch by its end, and the signers did not all have it before its start.
  In the second story that is true of the late time, because the paused witness signed the certificate. The manual used to say that SEEN is when a majority of all witnesses had it, which no times can show while some are missing.

| option | why not |
|---|---|
| No lower end for SEEN while a witness is unheard | A provider could then hide that its batch was late, by leaving out one witness's times. |
| Each witness's own measure of its sync, as before | It dated three stalled disks exactly. But two of those may be fast clocks that signed long before. |

**Tests.** `TestADelayThatEqualsAClocksErrorMisdatesNoExhibit` now draws 100,000 stories of pauses, stalled disks, wrong clocks and unheard witnesses, and compares each bound with the truth.
Five rows of `TestAnExhibitDatesNoCertificateBeforeItsMajoritySigned` and two tests of what a maker can take out wanted a time that a wrong clock could have given. They now want the exact range.

**The log's own bound.** That rule alone left every step "or later" while one witness was down, so that none could show a provider's delay. But a certificate exists before the batch that logs it, and of a majority's times for that batch one is right.
So a maker now adds that batch's outline to a step that has no one time. The format is the same, and earlier verifiers ignore it. `TestTheLogBoundsACertificatesTimeWhileWitnessesAreDown` checks that.

**Cost.** One witness that is down or over 100 ms late gives CERTIFIED a range, as a rule of up to 50 ms. It stays "or later" if that batch is in the archive's next stretch, and a leader can widen it by logging late.
