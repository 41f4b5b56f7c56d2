# Peek

`Get` waits its turn, so a screen that shows a balance waits behind a job that holds the account for a minute. `Peek` gives the last committed value at once.

## What was chosen

A peek is an operation in the log, so the witnesses certify its answer, and no node can give an old one. It draws no ticket.
Its answer is a new item, a *sight*, which is in the session's part and in no record's chain.
The name is not a claim. So the order promise, the audit's meter and evidence about a frame's record all pass it by, with no rule of their own.

Only a pin can make a shard's value out of date: the transfer's home may have committed, and told its caller, before the pin is written.
A sight therefore names the home of an exclusive pin, and the client goes on:

1. It asks the home's shard whether that request is open. If so it has not decided, and the value stands.
2. Otherwise it peeks until that pin is gone. A pin that has come since is younger than the call, and needs no question. So a hot record cannot starve a peek.

A sight has the tag of its peek, with any nonce. A worker behind an agent checks the same two rules on the proof, so an agent cannot pass off the value under a pin that has committed.

## What was not

- **A read entry that passes the queue.** The lock rules, and every checker of them, would need an exception.
- **The record's last entry as the answer.** A reader could prove another's write as its own.
- **A read from one witness.** It may be behind, and its word is no certificate.
- **The existing question to a home.** It aborts the transfer.
- **A `Get` whenever there is a pin.** It would wait just where a peek is wanted.

## Measured

`BenchmarkPeek`, six runs on a quiet machine of 32 cores. A `Get` of a free record takes 2.2 to 3.0 ms. A peek at one that is held takes 2.1 to 2.9 ms, and 4.1 to 5.3 ms if it is a pin.

With the question to the home left out, `TestAPeekIsNeverOutOfDate` fails. So do the simulator's random runs, which make peeks and batches under kills, as the drills do.

## What is left

- A saved proof has one sight. Where that names a pin, it does not show the home's answer, and `verify` says so.
- The Python, TypeScript and Java packages check a peek's proof, but cannot save it.
- The audit's meter does not time peeks.
