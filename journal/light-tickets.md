# Light tickets

**These are not in the product.** They only added speed, and "Revert the speed work that followed 0.4.0" took them out before a release that is for correctness alone.

[The burst waits for the replay](replay-at-the-knee.md), and the replay for memory. We aimed to take a third off it, and were ready to change the format for that.
**We took off 13 to 18%, with no change to any entry, root or stored format.** The burst's p99 fell by about a fifth, and its targets are still missed.

## The design

Four grants in five are a shared lock on a free record, and most are released before anybody else wants it. Each had a request and a queue. Its release fetched those and the record again, copied the last entry for the undo, and hashed a new one.

Such a ticket is now *light*. It has a note of 24 bytes in a ring, and its record has the note's number. The release strikes the note out and touches nothing else.
The release's entry follows from the grant's, so the record's next step works it out, when the record is in the cache anyway.

Anything else that meets a light ticket first makes it *firm*, which builds the request and the queue. So a second reader, a writer, an expiry, an undo and a checkpoint all run the rules that they ran before.
The ring has 32,768 notes, and a ticket that is still open when it comes round is made firm too. A record without a value gets no light ticket, since it lapses by the time of its release.

No result shows which tickets were light. That was the main reason for this design: the naive reference, the released logs and both verifiers test it unchanged.

## What each step gains

The machine had 32 virtual processors (AMD Zen 5), and other work overloaded it. So three commits' ledgers were compiled into one program, and took each batch in a random order, with their roots compared.
A figure is the median ratio of the thread's processor time for a batch, and repeats to about 2%. There were a million records, one lane and 1,200 operations a batch.

| time, against the start | every record read before | records fresh from a load | 25,000 sessions |
|---|---|---|---|
| "Give a lone reader a light ticket" | 0.92 | | 0.99 |
| and "Grant a light ticket on its packed entry" | 0.87 | 0.82 | 0.95 |
| and "Fetch a crowd's part writers in groups" | 0.86 | 0.82 | 0.87 |

The first column is the lasting gain. In the second, many records have no earlier release to hash, so a short run flatters the change. Only transfers took 1.02 of their time, and so did `Get`.

The second step writes the grant and the release straight on the packed entry, which states those two steps a second time. The reference checks both. It also keeps a session's light and firm requests in one ring.
With a ring each, the few firm ones had numbers far apart, and kept falling back on a map.

These are three alternating runs of a cluster on another machine, with a million records: 2 s at 120,000, 4 s of the burst and 2 s flat out. Times are a transfer's, in ms.

| cores that the host took | the burst's p50, p99 and p99.9 before | after | flat out before | after |
|---|---|---|---|---|
| none | 24, 44, 1,212 | 21, 36, 549 | 543,000 | 557,000 |
| 0.4 | 33, 93, 2,687 | 24, 63, 1,229 | 502,000 | 546,000 |
| about 1 | 38, 99, 3,080 | 33, 80, 2,654 | 463,000 | 510,000 |

In those runs a witness's regular look for stalled queues still made all light tickets firm. Now only a listing that somebody has asked for does that. We did not time the difference.

## What lost

The first three were a few lines each in a trial build, which was not kept.

| | |
|---|---|
| Lanes of 6 KB whose threads spin for 400 µs | In the same three runs the burst's p99 was 42, 52 and 78 with two threads, and 43, 46 and 68 with three. It lost the quiet run, and a witness took a tenth more processor time. |
| Reading a release and a lone request without the parser | 1 to 2%, for a second copy of the parser. |
| The whole heap on huge pages, with 25,000 sessions | 4.5 to 6.2 µs a grant against 4.3 to 5.1, in separate processes. |
| A release whose hash follows from its grant's without hashing | Not built. With the record's second fetch gone, it would save two blocks, or about 5%. It needs a new kind of entry in every verifier. |
| No entry at all for a lone release | Not built. It saves the same two blocks, and a grant would no longer follow from its predecessor alone. |
| The value beside its record | Not built. It would save at most the 5% that fetching values takes, and records would have to move when values grow. |
| Sealing parts while the next batch runs | Not built. The next proposal names this batch's root, so only witnesses could overlap the two. |

## What is left

These are shares of the time at the start, from samples by the clock. They add up to 87.

| | |
|---|---|
| fetching: an index cell 5, the record 5, its name and value 5, the sessions' rings and the rest 7 | 22 |
| hashing 5.8 blocks, of which the instructions are 14 | 18 |
| copying parts to fresh memory, of which page faults are about 4 | 9 |
| parsing | 4 |
| the rules, the undo, the accounts and writing parts, with nothing above 2 | 34 |

Three places at random and the hashes are what this format needs: about 30, or a third of what is left. The floor is at about 60. In a cluster the work between two batches took an eighth as long as the replay.
Sending took a sixth of that, the change feed a ninth and clearing requests a twelfth. Light tickets spare most of the last, and we moved nothing.

A crowd's frame still costs 2 to 6 µs, by the host's load. Its session, quota, ring, latches and part lie in eight places, and seven passes over the batch each fetch some of them again.
Three fifths of that time is outside the lanes. We would next take a group of sessions through all passes at once, which the order of the passes forbids today.

## Wrong guesses

- That light tickets would save a quarter. The release's record had been the cheapest to fetch, and its hash only moved to the next step.
- That the gain needed a change of format.
- That `Apply` had got slower in the replay. Its benchmark took 3.1 µs, against 2.9 and 3.3 at 0c0e2aae.
