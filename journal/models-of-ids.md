# Models of `Once` ids and signers

**The problem.** [Dated ids](dated-ids.md) and [eviction by signer](client-identity.md) were built on an argument and on seeded tests. The model of sessions still had the earlier rules, in which a
window of a minute kept a job from being paid twice. Then a test of the product refuted a promise that nobody had argued at all: a job was paid after its repeats had been told that it was too old.

The rules are in [models/ids](../models/ids/rules.md), with the state counts. `go test ./models/ids/... -v` prints each counterexample below in full.

## How to model them

| option | outcome |
|---|---|
| Add dates to the model of sessions. | Its searches already take half an hour, and its frames and leases have no part in these rules. Not tried. |
| One small model with clocks. | Every step would choose a time, though the point of a date is that no clock matters. Not tried. |
| **Three small models.** | The dated one has no clock at all, so any clock is covered. Only the undated one has time. Each runs in about a tenth of a second. |

The older models each have a search of their own. The new ones share `models/explore`, so a model is only its steps. Its tests name the promise that each removal must break,
and events that must happen, such as a paid job that is later too old. Otherwise a model that could do nothing would pass.

## Making "too old" final

The ledger refused an unknown id by its date alone, even if a delivery that had come just before the horizon still held the id. The model tried these cures.

| rule for an old, unknown id that has a ticket | result |
|---|---|
| Refuse it, as before. | 4 steps: the job draws its ticket, the horizon passes, a repeat is too old, and the job is paid. |
| Let requests queue, and leave looks alone. | The same in 4 steps, by a look. |
| Queue behind any ticket. | 7 steps: the job is paid and forgotten. An undated delivery draws a ticket, the dated one queues behind it, the first leaves, and the job is **paid twice**. |
| **Queue only behind an oldest ticket of the same date, and otherwise come again.** | No violation in 11 million states. |

One limit is left. A restore to an earlier cut takes back the horizon, so a job that was too old can then be paid, in 5 steps. It is still paid only once in the restored history.

## The other counterexamples

| without | steps | what happens |
|---|---|---|
| raising the horizon; refusing an equal date | 5; 5 | The job is paid, forgotten and paid again. |
| a horizon that never falls | 6 | An older id is forgotten later, and lowers it. |
| the memo staying with the tickets | 5 | A repeat waits behind the payment, and the id is forgotten meanwhile. |
| the date of a call-off; of a pin | 5; 6 | The id is forgotten as an undated one, and the job is paid. |
| the ending in the memo | 3 | A failed job is shown as paid. |
| the unknown outcome | 4 | A commit's answer is lost, its id is forgotten, and the retry says that nothing was written. |
| a restore's dates; its highest horizon; its pins | 6; 6; 5 | The new cluster pays the job again. |
| the retention, or the wait, in the terms | 7; 7 | The id is forgotten while the repeat waits, and its trace is outside the terms. |
| a certified batch in the terms | 7 | A later batch moves the terms past the trace. |
| traces; the age of a dropped one; that age after a restore | 7; 8; 8 | The forgotten id looks new. |
| terms in a look | 11 | The look finds a forgotten id free, and the terms move past it. |
| counting a look from its sending | 11 | The job is paid and forgotten while the look's answer is on its way. |
| an undated id raising the horizon; the minute | 5; 5 | The job comes again with a date, and is paid. |
| keeping an id until its date | 4 | One date far ahead has every job refused. |
| the signer's signature; its covering the frame | 3; 4 | Evicting a copy of a profile bars the sound client. |
| bars on new sessions; in every shard; after the session; room for them | 8; 6; 9; 8 | The evicted process writes in a session that `evict` did not reach. |
| the check when a job runs | 7 | A job that was waiting writes after the eviction. |

The models also confirm two limits of undated ids. Clocks that race pay a repeat within the retention, in 7 steps. Clocks that are behind let a job that was paid without a date be paid with one, in 5.

Apart from "too old", the models found no fault in the rules as built. They check the rules, and not the code that follows them.
