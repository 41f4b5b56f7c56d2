# Room for posts

An `Apply` that [ends with a post](credits-across-shards.md) opens its home in the highest shard, and then waits in the lower ones. No other request holds anything in a shard above the one where it waits.
The open takes no lock, but it does take room. So [a backlog deadlocked](bugs/fee-payments-deadlock-at-the-lock-limit.md), and [a dead shard stopped a healthy one](bugs/dead-shard-fills-the-fee-shard.md).

## The rule

A job takes its room before its first lock, and opens may take only a part of the room. These are P4 in [the model](../models/posts/rules.md).

A client has 16,384 seats for each pair of a home and a lowest shard, and 32,768 for each home. Those take 16 MiB of the allowance, and a witness of 256 MiB lets one key have about 25.
Behind an agent each worker on the network has seats of its own. A payment names at least two records, so the default `--max-grants` bounds all of theirs at 50,000.
A job that finds no seat waits with nothing held. Its deadline and its 54 s run meanwhile, and it looks at its ids, so a repeat is answered at once.

While one of a job's lower shards is silent, it enters only if fewer than 256 seats are taken. So a dead shard leaves few opens from each client, and does not use up the seats of jobs that only share their lowest shard with its own.

Several clients of one key still add up. So from rules 6 the shard itself refuses an open once opens take half of a session's tickets, of its key's, or of the allowance. The job then gives back its pins, and asks again like any request that is refused for room.
The counts follow from the open requests, so checkpoints keep their format. `TestOpensLeaveRoomForPostsAndOtherRequests` tries each limit.

## Options

| option | why not |
|---|---|
| Let a post pass the limits. | It ends the deadlock, and all 110,000 payments were made. But opens still shut out every other call. |
| Divide 16,384 seats equally among the lower shards. | We did that first. With 64 shards, [260 waiters stopped all others](bugs/one-keys-backlog-shuts-an-agents-post-gate.md). |
| One gate for the client. | A burst towards a shard that has just died fills it, and stops payments from the healthy ones. |
| Admit no job at all for a silent shard. | Witnesses can protect only a write that has been sent. A leader could make a client wait, and let reads pass unrecorded. |
| Go as an acquire and a commit when there is no room. | That is how [a short pause stalled the account](bugs/short-outage-stalls-fee-account.md). |
| Only a limit in the shard. | It changes a batch's result, so it needs new rules. And an open does not say which shard it waits for, so one dead shard could take all of it. |
