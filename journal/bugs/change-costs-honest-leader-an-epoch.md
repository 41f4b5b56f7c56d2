# A change of members can cost an honest leader its epoch

**Found** by one of the simulator's random runs in CI, seed 1062500020, while another change had shifted the seeds. [An earlier page](unknown-set-hides-a-lie.md) had foreseen it by reading.

**How it shows.** The first shard hands over, and its new witnesses certify the outcome of a transfer. Another shard's leader has heard of that decision, and stamps the outcome. Most of its witnesses have the order but not yet the decision.
They cannot check the certificate, so they refuse the batch and replace the leader. The next may do the same, until they hear. In the seed they were 200 ms behind, after a partition. The test withholds the decision from them. Nothing is lost, and nobody is convicted.

**Cause.** The decision and the outcome travel separately, and a witness cannot tell a change that it has missed from one that a leader has invented.

**Fix.** A leader gets outcomes only from its own witnesses. A witness now takes one of a later set only once f+1 witnesses have said that they have the decision, which they already tell each other.
So a majority can check whatever an honest leader stamps. No message is new, and it works under any rules.

**Cost.** An outcome that comes between the decision and that word is dropped and stated again, as it was at a witness that lacked the decision.

**What remains.** A minority that has yet to hear still refuses the batch, and fetches it later. It cannot end the epoch. One that hears the leader but no peer for 400 ms signs `unknown-set`, which convicts nobody.
Waiting for every witness that is heard would let one deaf witness stop transfers.

**Not built:**

- A witness could check the certificate against its pending order. But a withdrawn order and its successor can name the same set, and a minority of the one could be a majority of the other.
- It could keep the batch until it hears, and check it again. That wait must not excuse the leader's silence, nor keep the batch's other lies from being proved.

A batch that enclosed the first shard's hand-over would end both this and the doubt about an invented set. That changes the format.

**Test.** `TestAnHonestLeaderIsNotRefusedForHearingOfAChangeFirst`. The random runs still fail on any refusal, even a minority's.
