# What a package's check costs

**Problem.** With proofs, Python, Node and Java got 30,000 to 43,000 grants a second through one agent, at [about 320 µs each](where-a-workers-time-goes.md#the-packages). The target is 150,000.
We guessed that the calls of one batch check the same things again and again, and that one proof for all of a link's calls would cure that.

## The guess was wrong

The calls of one process already share each certificate's check. In Python and Node they also share the part's place in the log, and the way up from each group of leaves.
We saved the proofs of 5,000 shared grants, of which 250 were under way at once, and checked them again with no network. They had 38 certificates.

| | µs for a grant's check, on a crowded core |
|---|---|
| Python | 35 to 62 |
| Node, before | 76 to 118 |
| Node, now | 26 to 65 |

**Node was slower than Python,** and a profile of its benchmark gave SHA-256 only 3% and signatures 3%. The rest was making objects. We changed these together, and did not time each:

- No object is spread into a larger one. Each function that did so stood high in the profile.
- An entry is encoded into one buffer for its hash. It had been 13, each by way of a big integer.
- A refusal's sentence is made only when a check fails.
- A short value's hash is not remembered, and a cluster of one shard hashes no name.

Afterwards we also kept each witness's parsed key, which had been 4% of what remained.

**One proof for a link's calls was not built.** It would weaken no check, since each call would still find its own echo and entries there. But what it saves is the looking up of shared bytes, a fifth of Node's check and less of its whole job.
And a worker with one call, as each of the 25,000 is, shares nothing.

## Java

Its threads waited for each other. In a recording of 1,000 threads, they spent 763 s before their stream's monitor, 36 s for a certificate that another was checking, and 9 s for the generator of nonces.
The stream's reader woke each caller while it held the monitor, and the woken thread could take its core.

Now it wakes them outside. The clock takes no lock, each thread draws 16 nonces at a time, and `close` sets no timer. On three cores, where the cluster was the limit, a grant took 311 µs for 336, which is within chance.

## On the whole machine

Each row is one run through one agent on 32 virtual cores, with the cluster beside it, and a million accounts, or 400,000 for Java. No balance was wrong.

| workers | cores that the host took | thousands of grants a second | their µs for each | a transfer's p50, p99 |
|---|---|---|---|---|
| Java, 3,000 threads, before | 0.35 | 30 | 349 | 78, 143 |
| **the same, now** | 0.29 | 52 | 224 | 39, 96 |
| Node, 14 × 600, before | 0 | it had not ended after 40 s, with the loading of its accounts | | |
| **the same, now** | 0.06 | 65 | 225 | 97, 451 |
| Node, 10 × 1,200 | 0.01 | 56 | 212 | 155, 649 |
| Python, 20 × 200 | 0.06 | 57 | 289 | 61, 158 |
| Python, 18 × 600 | 0.21 | 48 | 312 | 153, 887 |

Node had 41,000 at 331 µs on an earlier day, on fewer accounts. Python's checks have not changed, so its gain over 43,000 is not theirs. It had more accounts, and a quieter host.

## What stands in the way

**The target is missed.** 150,000 a second would take 32 to 47 cores for the workers alone. More tasks in each process did not help, though they should share more certificates.
A proof costs Python and Node 160 to 220 µs there, where the replay above took about 50. We did not find out why. We suspect their collectors, since each open grant keeps dozens of objects, and cores that share their caches.
A read of many records in one call [is still the way there](many-links.md#python-node-and-java).

Nothing was changed for [25,000 links or the slice](where-a-workers-time-goes.md#what-stands-in-the-way), and they were not timed again.
