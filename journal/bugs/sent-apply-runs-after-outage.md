# An `Apply` that was sent can run after its 54 seconds (a limit)

This is what is left of [apply-writes-late-after-outage](apply-writes-late-after-outage.md).

**How it shows.** The witnesses fail as an `Apply` is sent, and return 65 s later. It then writes, and gives nil.

**No answer is false.** The test moves the outage over each step of the call, with the witnesses killed or paused, and the records free or released meanwhile. Nil always came with the write, and `ErrUnavailable` never did.

**Why no fix is possible.** A majority may have the batch on disk when it fails, with its signatures still on their way. That batch is then in every later log, and others may have seen its certificate.
A batch that one witness fewer has stored looks the same to the next leader, so that must be kept too. The client's withdrawal, which was built, comes after it in the log.

An `Apply` that is first put into a batch after the outage [is refused](apply-runs-after-54-s.md). This case goes only if the client confirms each `Apply` in a second round, and one round is a promise too.

**Test.** `TestAnApplyThatAnOutageCatchesIsToldTheTruth`. Dated ids changed none of this, so the manual now lists it as a limit. `CallOff` is the way to settle such a job.
