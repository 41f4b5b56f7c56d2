# MACs beside frames' signatures

## The problem

With 16 clients a frame carries dozens of operations and its signature hardly counts. With 1,000 clients nearly every
operation has a frame of its own, and six nodes check each signature: at 20,000 grants a second the five witnesses spent
445 µs on a grant.

## The two builds

- **Signatures alone** (d94552b): every witness checks every signature, in batches of 16 or more.
- **MACs** (be228d9): the client also sends one HMAC for each witness, over the frame's digest and signature, under a key
  from X25519 between the two parties' own keys. The coordinator still checks the signature. A witness checks it only if
  the MAC is missing or wrong, so a worker cannot frame a coordinator with a bad MAC. MACs travel beside frames and
  batches, and are neither signed nor stored.

Three runs of each, alternately, on an otherwise idle 32-core AMD EPYC virtual machine:

| | signatures alone | MACs |
|---|---|---|
| 1,000 clients, 20,000 grants/s: p99 to a read's grant, ms | 54, 39, 27 | 34, 22, 23 |
| the same: µs a grant, five witnesses | 456, 439, 444 | 244, 246, 249 |
| the same: µs a grant, clients | 534, 494, 493 | 580, 573, 577 |
| 1,000 clients, 50,000 grants/s: p50 to a read's grant, ms | 63, 72, 76 | 57, 49, 58 |
| 16 clients, 120,000 grants/s: p99 to an acknowledged transfer, ms | 39, 32, 29 | 25, 27, 28 |
| 16 clients, 400,000 offered: grants/s | 290k, 297k, 275k | 292k, 255k, 277k |

The 1,000-client runs had 500,000 records, and the others 3 million.

MACs stay. They nearly halve the witnesses' work with many clients and shorten the round with few, since a witness now
checks a batch in one job instead of two stages of them. They do nothing for peak throughput, and the clients pay back a
third of the saving. They do not reach the target of 20 ms at 50,000 grants a second: the clients' own cost is now the
largest, mostly a certificate check and TLS for each small delivery.

## The price, which we saw late

We took the MAC to be free of risk because a wrong one falls back to the signature. A review found the other direction. A
cheating coordinator with any enrolled key can get a frame certified whose MACs are true and whose signature is false. The
frame is still that key's own, so no lock promise breaks, but it could be disowned later, and the auditor's replay stopped
at it for good. We made the replay report it as the proof that it is and go on, and had each witness check one signature
in 32 beside the round (6ca59a9). That caught a single false frame 9 times in 100 if only three witnesses saw it. It left
one cheat with no bound of 2 seconds, and it won speed by skipping checks.

## Checking them all, after the round

- **Every witness checks all** (59b6bb1), in one job for all the batches of the last 20 ms.
- **One check serves all** (6a4f6b0). A witness's status lists the batches that it does not know to be checked, and peers
  strike off the others. Turns only say who starts first. A witness never relies on a check that somebody *should* make,
  so they need not agree on who is up, and it does not matter which of them the leader gives the batch to.

All runs had the load and seven nodes on four cores of a busy AMD EPYC virtual machine, for 6 s with 100,000 records. The
first two rows are single runs with a counter and the thread's CPU clock around the job, which were not committed.

| | one in 32 | every witness | one for all |
|---|---|---|---|
| checks of each frame | 0.16, by design | 4.98 | 1.00 |
| µs in them for each frame, five witnesses: 16 clients; 1,000 | | 98; 90 | 25; 23 |
| 1,000 clients, 3,000 grants/s: µs a grant, five witnesses | 589, 571, 570 | 638, 641, 646 | 590, 596, 595 |
| the same: p50 to a read's grant, ms | 29, 22, 21 | 32, 61, 30 | 19, 22, 18 |
| 16 clients, 15,000 grants/s: µs a grant, five witnesses | 134, 133, 133 | 137, 137, 142 | 140, 135, 134 |

The four cores were saturated, so extra work made batches larger and the totals understate it. The second row is the
cost. Scaled to 16,000 frames a second it is 0.4 of a core against 1.6, and at 50,000 it is 1.1 against 4.5. Neither rate
was run. One check for all stays, for about 35 more lines.

**A wrong guess:** that large batches would make checking everything cheap. They would have to be five times cheaper.

| µs a signature, best of 15, in a batch of | 16 | 64 | 128 | 512 |
|---|---|---|---|---|
| one key: our tables; the library's batch | 17; 19 | 15; 18 | 10; 12 | 10; 10 |
| 1,000 keys: the same | 16; 16 | 16; 14 | 15; 12 | 15; 11 |

The library gains nothing from a shared key. Inside a witness its batch took 24 µs against the tables' 21 for jobs of about
25 frames, and the same 19 to 21 for jobs five times that size. Joining a job's batches into one call saved 2 µs of 23. We kept neither.

We did not build a split of each batch's frames among the witnesses who echoed it. Every batch would then wait for all of
them, and a share would need a name of its own in messages. Whole batches spread the work as well, at hundreds a second.

### What else the bound needed

Each of these has a test in `internal/liar` that fails without it.

- A witness accused a leader once an epoch. A batch with a lesser fault, sent just after the false signature, would have
  used that up and left only a finding. These checks make their own proofs.
- A finder that strikes the batch off and dies before its proof gets out has cleared it for everybody. It lists it for a
  second more.
- A witness that fetches a batch may be the only one left to check it, so it takes the duty over from its source.
- The list is in memory. Saving it would change the log's format or add a sync, so a restart lists the last 1,024 batches
  again, and neither the log nor a checkpoint may get further ahead of an unchecked one. Peers that stayed up strike
  the certified ones off with their first status.
- When the list is full, batches are checked in the round, as before MACs. That also covers one batch too large to check
  in 2 seconds on one core.
