# Rebuilding the replay's data path

In a cluster one thread replayed a grant in 2.1 µs, and the floor, a bare program with the same rules and hashes, took 1.1. The aim was to match the floor, and then to delete
the [lanes](lanes.md). **It was missed. The main job's replay got 3 to 10% faster, so its ratio to the floor went from 1.7 to between 1.5 and 1.6, and the lanes stay. In a cluster the gain did not show.** Wide jobs
gained 30%, and [crowds](thin-sessions.md) over half. [replay-cost.md](replay-cost.md) and [replay-limit.md](replay-limit.md) have the earlier work.

## How it was measured

The machine was an AMD EPYC with 32 virtual processors, which other work kept busy, and it had no counters of instructions. Runs of one build differed by half. So several commits'
ledgers were compiled into one program beside the floor's, and took turns every few batches on the traffic of `BenchmarkExtend`, with one lane and 3 million records. A figure is
the median ratio of a turn's time to that of the starting commit's turn. It repeats to about 3%. The floor's locks were held for eight batches, as ours are.

No result may change. Besides the released logs, every batch of the ledger's tests was compared with the starting commit's: its root, its parts' bytes and the keys' accounts.
Those were 222,000 batches, of which 188,000 ran under rules 3.

## The roofline

| for one grant with its release | ns, in a small loop |
|---|---|
| 5.8 blocks of SHA-256, at 30 ns if they overlap and 40 if not | 175 to 230 |
| an index cell, a record of three lines, its name and value, and the record again at the release: about 22 ns a place and 10 a further line | 150 |
| together | 325 to 380 |
| the floor's benchmark | 640 |
| ours at the start | 1,090 |

Leaving work out of the finished replay bounds what each part could still give:

| left out | time |
|---|---|
| all hashing | −21 to −26% |
| fresh memory for parts | −7 to −10% |
| that, and also fetching and copying values | no more |
| the undo journal's copies of entries | nothing |
| all but 20,000 of the records | −7% |

So two thirds remain. Over a third of those is fetching, and the rest is the rules, the accounts and parsing, with no function above 3%. The floor has no limits, no expiry, no jobs, no
undo of sessions and no transfers across shards, and it reuses one buffer for each session's part.

## The steps

Each row includes those above it, and is the mean of two runs.

| commit | 250 operations a batch | 2,000 | |
|---|---|---|---|
| the start | 1 | 1 | |
| "Replay a batch on one thread" | 1.06 | 1.01 | taken back below |
| "Hash a batch's entries and parts together" | 0.93 | 0.97 | the one clear gain |
| "List a batch's operations once, and fetch by records" | 0.93 | 0.97 | jobs of 40 records now have all their records fetched, in groups that fit the cache |
| "Give each pass its own list, and a claim one cache line" | 0.93 | 0.97 | a request for one record touches two lines, not four |
| "Fetch a crowd's sessions in groups, and look them up without a map" | 0.90 | 0.95 | |
| "Read commits and requests for several records without a Coder" | 0.90 | 0.96 | −7% with only transfers |
| "Bring the lanes back" | 0.91 | 0.95 | |
| "Hash the values and contents of a group's writes together" | 0.89 | 0.95 | −6% for `Apply`, and −5 to −8% with an id |
| "Find a record through a short list of runs" | 0.89 | 0.96 | nothing, but it is less code |
| the end | 0.90 | 0.98 | after a step that bounds the memory of a batch's lists |
| the floor | 0.58 | 0.61 | |

| other loads, at the end | time |
|---|---|
| 2 and 10 operations a batch | 0.90, 0.87 |
| only transfers; transfers of 40 records | 0.96; 0.69 |
| names of 200 bytes with values of 2,000; values of 16 KiB | 0.95; 0.97 |
| `Get`; `Apply`; with a fee account; on one record; on new records; with an id | 0.97; 0.96; 0.97; 0.97; 0.97; 1.01 |

With two threads, as in a node, the main job's batches of 250, 800 and 2,000 operations took 1.18, 0.84 and 0.73 at the start, and take 1.09, 0.77 and 0.70. Only transfers, `Apply`,
`Apply` with an id and `Get` took 0.98, 1.02, 1.05 and 1.02 of their time at the start.

On a quiet cluster, the commits up to "Bring the lanes back" carried 525, 548 and 598 thousand grants a second flat out, against 519, 562 and 592 in alternating runs. The burst's p99
was 63, 61 and 42 ms against 67, 48 and 43, and a witness's processor time was the same. The later steps, and crowds, were not timed in a cluster.

**Hashing together needs no assembly.** One message's blocks wait for each other. `sig.Hasher` gives `crypto/sha256` one block of each of 16 messages in turn, and the processor
overlaps the calls. In a small loop two blocks took 70 ns that way, 79 with each message whole, 92 with one reused state, and 112 with `sig.Sum`. On a busy machine it was 105
against 121, probably because another thread of the same core already fills the gaps. Clients' checks of parts use it too.

## What lost

| | |
|---|---|
| One thread and no lanes ("Replay a batch on one thread") | In a cluster, three alternating runs flat out gave 452, 438 and 413 thousand grants a second against 522, 541 and 502, and the burst's p99 was 55, 114 and 135 ms against 65, 57 and 69. A witness took 3.5 µs a grant against 4.4. One thread would have to get a fifth faster. |
| Loading each value as soon as its address is known | +6%. The loop is too long for its misses to overlap, so addresses are listed first. |
| Groups of 32 or 128 records; 16 entries that wait for their hashes, in place of 32 | Nothing, to within 2%. |
| Prefetch instructions between hashes | In a small loop they hid at best half of a record's 35 ns, which would be 4% of a replay. They need assembly. |
| The name inside the record | Not built. A record's three lines have no room for it, and a grant reads the value that lies beside the name anyway. |
| The queue's ends inside the record, with tickets found by index | Not built. It would save under one line a grant, and halving a request's lines had gained nothing. |
| A record without its head, which would make room for the name | Not built. Each `Get` and `Apply` would need one more hash. |

## Lean witnesses

In a trial, witnesses that wrote no bytes of parts shortened the burst's round from 6.6 to 5.8 ms. That trial kept nothing from which to rebuild a part, so it could not have served
an overdue client, a checkpoint or a failover. **It is not built.** A sound one must keep each grant's predecessor, which is half of its bytes, and must keep each value
that is overwritten while any part still shows it. The table above says that values cost nothing, and that the whole gain is the fresh memory.

Reusing that memory would give the same 7 to 10% with no rebuilding. But a part's bytes are read by results that wait for a disk, by links that wait for a client and by checkpoints, and a
client may acknowledge a part that it has not been sent. Each reader would have to say when it is done, and one mistake would have an honest node sign another session's bytes.

## A fault that it brought

Listing operations once made a name's hash, and the record found for it, last from the second pass to the third. Fetching for the third guessed the record again, by 40 bits of the hash, and
left it marked as certain. So a name that collided with another got that one's record. Each node has its own hash key, so one node's root differed and it stopped, in a few long runs with
millions of records. The comparison with the starting commit had too few records for any collision. A guess now leaves a record alone once its name has been compared.
The random tests now also replay each log with one hash for all names.

## Wrong guesses

- That a profile's lines say what a change will gain. Looking up a record's page showed as 3% and listing the passes as 3%, and removing them gained nothing: the wait moved to the next instruction.
- That the floor's lead is its layout. Fetching cells, records and values takes about as long in both.
- That the lanes could go before the thread that was to replace them had been timed.
