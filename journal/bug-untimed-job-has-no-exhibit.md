# A job that no witness dates may have no exhibit (partly open)

Found by reading [the fix that added outlines](bug-exhibit-can-be-altered.md).

**How it showed.** An archive lacks most witnesses' times for a step, and a batch between it and its certificate carries another shard's writes. `audit --job` then failed, even without `--out`.

**Cause.** The exhibit needs that batch's outline, to prove that it logs no earlier certificate. An outline has all of the body but its frames, and so those values.

**Fix.** The job is shown, and only saving is refused.

**What is left.** A body's hash covers its certificate and its parcels as one string, with the parcels later, so neither can be shown without the other. Hashing them apart changes the batch's format and both verifiers, and was not built.
Saving the values would break the promise that an exhibit has none. Excusing the outline would let any maker trade a step's time for a later one, since a verifier cannot see that the batch has parcels.

**Test.** `TestAnExhibitThatNoWitnessDatesShowsNoValue` in `audit`, whose last check is expected to fail.

**Cost.** None.
