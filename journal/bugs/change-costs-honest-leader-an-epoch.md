# A change of members can cost an honest leader its epoch (open)

**Found** by one of the simulator's random runs in CI, seed 1062500020, while another change had shifted the seeds. [An earlier page](unknown-set-hides-a-lie.md) had foreseen it by reading.

**How it shows.** The first shard hands over, and its new witnesses certify the outcome of a transfer. Another shard's leader has heard of that decision, and stamps the outcome. Most of its witnesses have the order but not yet the decision.
They cannot check the certificate, so they refuse the batch and replace the leader. The next may do the same, until they hear. In the seed they were 200 ms behind, after a partition. The test withholds the decision from them. Nothing is lost, and nobody is convicted.

**Cause.** The decision and the outcome travel separately, and a witness cannot tell a change that it has missed from one that a leader has invented.

**No fix was tried.** We considered two:

- A witness could check the certificate against its pending order. But a withdrawn order and its successor can name the same set, and a minority of the one could be a majority of the other.
- It could keep the batch until it hears, and check it again. That wait must not excuse the leader's silence, nor keep the batch's other lies from being proved.

A batch that enclosed the first shard's hand-over would end both this and the doubt about an invented set. That changes the format.

**Test.** `TestAnHonestLeaderIsNotRefusedForHearingOfAChangeFirst`, which is expected to fail. The random runs still fail on such a refusal.
