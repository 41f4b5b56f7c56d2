# A job that no witness dates had no exhibit

Found by reading [the fix that added outlines](exhibit-can-be-altered.md), which caused it.

**How it showed.** An archive lacks most witnesses' times for a step, and a batch between it and its certificate carries another shard's writes. `audit --job` saved no exhibit.

**Cause.** The exhibit needs that batch's outline, to prove that it logs no earlier certificate. An outline has all of the body but its frames, and so those values.

**Fix.** The exhibit names such a batch as withheld, and has no outline for it. `verify` shows its steps, their order and the worker's reply times, and says that the maker withheld the time.
It shows no bound, since a maker could choose any later one. `audit --job` gives the bound from the log. With one shard no batch carries writes, so `verify` refuses a withheld time there.

| option | why not |
|---|---|
| Save the values. | An exhibit is promised to have none. |
| Excuse the outline and show the bound. | Any maker could trade a step's time for a later one, unnoticed. |
| Hash a body's parcels apart from its certificate. | It would lose nothing, but changes what every coordinator, witness and both verifiers take for a batch's hash. It was not built. |

**Tests.** `TestAnExhibitThatNoWitnessDatesShowsNoValue`, which failed before, and `TestWithOneShardAMakerCannotWithholdATime` in `audit`.

**Cost.** The preface has an optional last list. A verifier cannot see that a batch has parcels, so with several shards any maker can withhold a step's time. That shows, whereas leaving out the whole step, which it always could, does not.
