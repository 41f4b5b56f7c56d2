# One record that raised an alarm, and was not kept

An independent test ran this on 0.6.0, on a very busy machine:

    test/record/run --shards 3 --witnesses 5 --rate 100 --seconds 150 --retention 3s --extra evict,vouch,clock --seed 306442

The checker reported a lost write, stale reads and two writers of one version, all around one record. The record was not kept, so **nobody can say that it was false.**

**Tried.** That test ran it twice more, once with that seed. We ran it four more times with that seed, keeping each record. None showed it. A seed fixes the faults, and not the timing.

**The likeliest cause, by reading.** With a short retention the checker renumbers versions, since a forgotten record starts above all that its shard has forgotten. It takes any jump after a deletion for such a start, if the deletion is old enough, and with `clock` every deletion is.
If no reader of the feed saw the write just after a deletion, the next one takes its number, and all three alarms follow. The record's README already warns of a false alarm after a gap in every reader.

**Next.** Always give `OUT=`. If it comes again, `go run . show DIR NAME` prints that record's calls, and the witnesses' logs have its true versions.
