# Echoes: how a worker checks a call that an agent made for it

## The problem

25,000 workers with a session each cost the servers a signature, a frame and a part for nearly every call, and got under 80,000 grants a second through gateways.
Workers that share an agent's session cost the servers nothing more than goroutines do. But they checked nothing, so the agent could show them an old grant, or one ticket to two of them.

A prototype had the log echo `(op, nonce)`. That was enough for an acquire and a commit in one shard, and cost about 5% of a replay (1.94 to 2.14 µs a grant without nonces, 2.15 to 2.19 with them).
Its first version echoed the release of an unknown number, which let two workers share a ticket. It left refusals, ids, `Get`, `Apply` and shards unbuilt.

The hard part is that the agent's client runs one call in several steps: looks at its ids, a leg in each shard, tries that it gives back, requests that it sends again, and an `Apply` that becomes an acquire and a commit.

## Who runs the steps

| option | why not, or why |
|---|---|
| The worker runs them, and the agent passes on single operations | Each language needs package `span`, the looks and the retries: about 2,000 lines. A worker that dies between two steps leaves pins to the agent. |
| The agent runs them, and the worker checks each step | The worker must know every path that the client can take, so each change of the client changes three verifiers. |
| **The agent runs them, and the worker checks only the end** | Chosen. For each shard it needs one request that asked just what the worker asked, and that request's entries. How many attempts came first does not matter. |

So one nonce serves the whole call, and the agent may use it in any number of requests. What matters is the reverse: a request has only one nonce, since its number must rise.
On the agent's side a `Trail` keeps the items of the latest attempt in each shard. No step of the client knows about proofs, beyond passing that pointer on.

## What an echo must hold

**The nonce alone does not prove a refusal.** A refused request has no entries, so nothing shows what it asked. An agent could look at any spent id under the worker's nonce, and say "already paid".
It could also strip an id's date, so that a forgotten job passes for new. So the echo has a *tag*: a hash of the nonce, the claims, the dates and the plan or memo.
It leaves out the verb, the home and the deadline, which the agent must be free to choose. That is a second hash for each request, of one block for a name of up to 31 bytes.

**The answer must be in the echo.** I first meant to show the plain outcome beside it. But only requests must have rising numbers. A look, a reserve or an eviction can take any number,
so an agent can make the log say spent, full or denied under the number of a request that has succeeded. So the echo comes after its operation and has its answer, and outcomes are in no proof.
For the same reason the tag starts with a kind: a look can share a request's number, and would otherwise give it a second nonce.

**Some answers prove nothing even so.** An agent gets late by a deadline in the past, nonsense by a batch that does not exist, and not-open by committing twice. Those count as unproved.
A commit is echoed too. Otherwise a full shard would give an unknown outcome in place of `ErrFull`.

Putting the whole leaf's hash into the part would save the second hash. But then a liar could pass an entry off as an echo under the same root, and evidence about parts would have two readings.

## Commits across shards

A direct client returns at its home's commit, a round before the pins are written. I wanted to echo the decide, with its legs, and do the same.
That is unsound: a session may release a pin after its decide, and the feed then marks the commit as partial. Only the pins' own entries prove their writes.
So behind an agent such a commit takes one more round, and is unknown if a pin's shard is down.

**Entries do not prove that a record which was only read stayed locked.** An independent test had an agent end the read-only leg at once, with an empty commit. Another worker changed that record, and the first commit was still proved.
So a commit has a nonce of its own, and a leg with an unwritten claim needs its echo. All those locks then lasted until the worker asked, which makes the commit serializable. See [the bug](bugs/agent-lets-a-read-go-early.md).

## What stays the agent's word

- It can release a lock early. At first that let it mix moments in a `Get` across shards, and I thought that only a second read could prove the moment. [One commit does](bugs/agent-mixes-two-moments.md).
- It can make any write within its prefixes, under its own key. That includes sending a refused `Apply` again.
- A few honest failures have no proof, and become unknown outcomes: an `Apply` that is refused after it has queued, a pin that cannot reserve room, and a write that the agent never sent.
- Early commits are left out. The worker would have to trust a receipt through the agent, and the hop costs much of their gain.

## Cutting proofs

In the prototype's agent, `Grant.Proof` parsed the whole delivery for each grant, and took 30% of the time. Now the first caller that needs a delivery builds its trees, outside the session's turn.
A weak pointer keeps them, since a grant that is held for a minute should not keep several times its delivery.

`BenchmarkAGrantsProof` times one of 200 grants in a part, three times on one core of a crowded machine. Its proof has 1,665 bytes, in a batch with one part.

| step | µs |
|---|---|
| the agent cuts it, with its share of the tree | 3.1 to 3.4 |
| a lone worker checks it | 39 to 42 |
| a worker that has checked that certificate before | 6.4 to 8.4 |

An echo and its grant are neighbours, but each has its whole path. Sharing it would save about 400 bytes. I left that, so that other languages can reuse their code for a grant's proof.
