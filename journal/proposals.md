# Proposing a batch before running it

A contended record changes hands once a round, and a round held two replays in a row. The header carries the root, so the leader could send nothing until it had run the batch.
Only then did the witnesses echo it, check it and run it again. In the burst a replay took about 1.7 ms ([round.md](round.md)), and the hottest account keeps up only while a round is under about 6 ms.

Now the leader signs and sends a **proposal** at once, and its header after its replay. The witnesses echo, check and replay the proposal meanwhile.
Logs, certificates and grant proofs are as they were. The studies called the proposal "the order", but that word already means an owner's order in the code.

## Options

The figures are rounds in ms, from a throw-away patch that also had one sync and cheaper relays, on a quiet 32-core host.

| design | at 120,000 | in the burst | verdict |
|---|---|---|---|
| replay first, as before | 3.27, 3.28 | 7.8 | |
| the header fixes only the order, and witnesses countersign their own root | 2.84, 2.86 | 5.8 | Lost. It changes every certificate and proof, the leader signs no root that could be held against it, and `Body.Grants` has no home. |
| **a signed proposal, then the same header as before** | 2.85, 3.04 | 6.1 | Kept. It has most of the gain, though 12 to 20% of countersignatures in the burst waited for the header. |

That trial neither synced the header nor sent the grants. A fourth design was not built: the proposal as an unsigned hint, with echoes that still name the header.
It needs no new evidence, but the echoes' hop then follows the leader's replay, and the sync waits for both.

## What it gains by itself

These are a transfer's times in ms, from three alternating runs on a quiet 32-core machine, with a million records whose hottest is as hot as harborline's. Both builds have one sync.
Each phase lasted 3 s. The floor's p99 was 6.8 to 7.2 and 9.7 to 11.0.

| | before | with proposals |
|---|---|---|
| p50 at 120,000 | 10.4, 10.4, 11.5 | 10.4, 9.6, 10.4 |
| p99 at 120,000 | 19.7, 16.1, 17.9 | 17.4, 15.1, 18.7 |
| p50 in the burst | 26.6, 25.6, 30.2 | 25.1, 24.6, 28.7 |
| p99 in the burst | 49, 46, 59 | 47, 45, 55 |
| p99.9 in the burst | 819, 737, 958 | 721, 664, 901 |
| a witness's µs a grant at 120,000 | 19.4 | 19.9 |

A transfer takes two rounds, so that is about 0.3 ms a round at 120,000, which is near the noise, and 0.7 ms in the burst. We had expected 0.4 and 1.7.
It costs a signature and a message more for each batch.

### Where a round goes now

A throw-away build stamped each batch in every process. These are medians in ms from the cut, in one run at 120,000 a second, for the witness that signed third. The leader cut 826 batches a second.

| stage | at | the step that leads to it |
|---|---|---|
| a frame is sent | −0.88 | its hop and its wait for a batch |
| the witness has the proposal | 0.43 | |
| the leader has signed the header | 0.57 | its replay takes 0.39 |
| the witness has the header | 0.87 | |
| it has the echoes, and begins to replay | 0.91 | its checks end at 0.67 |
| its replay ends | 1.41 | |
| its write begins | 1.49 | the header's check, a hand-off, and any wait for the write before |
| its sync ends | 2.21 | |
| the leader has the certificate | 2.63 | |
| the client has checked its delivery | 3.22 | |

So the gain is small at this rate because the header arrives as soon as the echoes do: only the leader's 0.4 ms has left the path. The disk holds about 1.3 ms of the 2.6, and each hop takes 0.3 to 0.6.
We did not split the 0.6 ms before the write. In the burst the median batch was certified at 2.4 ms, but the median delivery was checked only at 4.7. Larger batches have more deliveries, so that overstates the last step.

We guessed that the burst's queue had only moved to the witnesses, since the [limit on batches in flight](batch-depth.md) still counts the leader's replay as a stage. With limits of 3, 2 and 1 the burst's p99 was 54 and 57, 44 and 42, and 40 and 45 ms.
A third round, in which the host took some processor time, gave 63, 103 and 89, and an unrelated change gave 50 and 42 in the quiet ones. That does not tell a gain from noise, so the limit stays at 3.

## What makes it safe

[The model](../models/epochs/rules.md) now splits each batch, and lets the leader withhold a header or sign two for one proposal. It needs three rules.

| rule | without it |
|---|---|
| A proposal fixes all of the header and body but the root and the grants. | Two headers that differ only in `fileVersion` share one proposal's echoes, and both are certified (14 steps). |
| A proposal names its parent's header, and echoes name proposals. | The model has no variant without it. On the real code, a witness that echoes the child of a rival's header lets an epoch have two chains. |
| A witness stores the body and header in one write, and keeps no header that its replay does not give. | If a start drops a bare proposal, a power cut loses a certified batch (12 steps). If it stays, the next epoch builds on a batch whose signed header is on no disk (10 steps). |

So the sync cannot begin before the leader's replay has ended. The argument also leans on the replay harder than before: two witnesses that gave one proposal different results could store different headers.
Such witnesses could not follow one log in any case.

## Choices in the code

- **The ledger stays busy while a replay waits for its header.** A witness can work out the header's digest itself, and could make the batch its tip at once. But view changes, fetches and the marker all speak of the tip, and each would need an exception.
  Undoing at once would replay up to a fifth of the burst's batches twice. So it waits, for 10 ms and the replay's own time, and then undoes. That timer only keeps the witness alive: a busy ledger holds up gossip and failover.
- **New-view batches and witnesses that are not in good standing wait for the header.** They travel in the same two messages. Undoing a log for a bare proposal would gain nothing.
- **A header whose proposal was lost is dropped.** Links keep their order, and the leader's resend or a peer's log repairs a loss.
- **The header is checked in the witness's turn.** The sync waits for that check, and a job would add two hand-offs to one signature.
- **Holds count from the proposal, and blame from the header.** A proposal's arrival fixes the requests, so the leader's replay no longer uses up the tolerance.
  If blame counted from it too, a leader could propose many batches and drip their headers, and no batch would ever seem to have passed a write.
- **A countersignature's time is the header's arrival.** Otherwise a leader could get a certificate with an old time by keeping a header back.

One cost remains. A frame that set off a bug in the rules used to stop only coordinators, because no witness saw a batch that its leader could not run. Now the witnesses run it too.
It never reaches their logs, since it gets no header, but they would all restart at once.

## Evidence

Three new forms of proof cover rival proposals, a header that does not fit a proposal, and a proposal with a bad body. Without the last, a leader could send a reordered batch and never sign its header.
Each echo also shows the previous header, and a refused header goes to the peers at once. So a false root that is given only to a minority is still a fork.

A worker's receipt and a bare proposal with another body prove nothing together, since the receipt does not show its body. Nothing is lost by that: a bare proposal is never stored, so it is as if the witnesses had been sent nothing.

## What went wrong

- A leader that sent proposals and no headers was replaced only after 2.7 s. A witness excuses silence while it checks a batch, and there was always a proposal to check. Now only a batch with its header counts.
- As first landed, holds counted from any proposal whose place the header took. A leader could send one witness an early decoy with another body, and then the real header. The witness refused that, fetched the real batch from a peer,
  and countersigned it past an open offer by the decoy's time. An independent reader found this breach of P8. A hold now counts from the proposal only once the header is known to fit it.
- As first landed, a batch that a witness had fetched counted against nobody, as before. But f+1 witnesses no longer need the whole batch from the leader: they need its proposal, and one needs its header.
  A leader could have the others fetch each batch, and send them the header afterwards for their countersignatures. No batch ever passed their offers, so only one witness complained, and a censored read
  was still unanswered after 20 s. The same trick left a majority with no time for any batch, which audits and exhibits need.
  A fetched batch whose proposal the leader has sent is now dated as if its header had come from the leader, and that censor is replaced after 1.3 s again.
- As first landed, the wait for a header also delayed the relays that need the ledger: a session's first on its link, and knocks and repeats. Their tolerance began only afterwards.
  So a leader that kept one header back could overtake such a write by 10 ms and more, and leave no record. That wait now counts against the tolerance, and only the answer to a knock or a repeat waits for the ledger.
  Undoing the replay for such a relay would also have worked, but would let any client have batches replayed twice. The replay's own time still does not count, as before, since an honest leader could not have had the offer by then.
- The first sketch let a proposal with a zero `prev` pass for the child of one whose header had yet to come, since that hash was zero too. Echoes now link only through a header that has been checked against its proposal.
- `TestAnHonestCoordinatorIsNotAccused` needed luck to get a nonsense frame past a session's first, and lacked it with 2 of 24 seeds before this change. Its first relay is now sound.
