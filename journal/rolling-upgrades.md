# Upgrades while the cluster serves

## The problem

Every release has stopped all nodes and 25,000 workers at once, with no way back. [We chose that](one-release.md) after rules 2 had mixed releases without a plan, and hid new data in spare bits.
A trial with a patched 0.5.0 showed both sides. Seven nodes rolled forward and back with no failed call. But with one higher limit, the new build was marked as a cheat as soon as it led.

## The design

One number decides all: the rules in [the owner's file](rules-in-the-file.md). A program may know later ones, and uses none of them.

| question | built | rejected |
|---|---|---|
| Who decides when new behaviour begins? | The owner, by an order. The hand-over that exists switches between two epochs, so no batch is in doubt. | The nodes, once all are new. That takes away the way back unasked, and a verifier could not tell which rules counted. |
| Whom does a server admit? | Any dialler that knows the rules in force. The greeting's number was already that of the rules, so its layout is unchanged, and 0.5.0 still gets its words. | A range in the greeting. A program that no longer runs old rules can refuse its own cluster file. |
| Old clients after the rise | They are refused. | A level for each session, so that old clients get old answers. Every later rule would need an old path beside it, which is what we left in 0.4.0. |
| Who waits for laggards? | `members submit`, which `--anyway` overrules. The witnesses need only a majority and one coordinator, as for any order. | The witnesses waiting for all. One stray worker, or a provider, could then block the owner. |
| How are workers behind gateways and agents seen? | Those tell the first shard's witnesses of callers that know fewer rules than they do. With no such caller there is no link and no message. | Asking each one. Nobody has a list of the agents. |
| The rules of a restored cluster | The backup's. | The program's. A restore in the middle of an upgrade would have shut out every old worker, on the worst day. |

A worker behind an agent checks proofs, so it must know the rules too. Its `Hello` now says which it knows. Without that, its writes would be saved and each reported as unknown.

## The drill

The drill is run by the old release, which cannot follow the cluster past the rise. So the new build runs a load of its own as a child, and the drill raises the rules by the new build's commands, as an operator would.
Both loads have direct clients, and clients behind gateways and agents. Their records are checked apart, so no record is shared between an old and a new client.

A build with the tag `next` has four trial changes. The linker can let any one ignore the file:

| trial | ungated, the drill fails because |
|---|---|
| One more leaf in each batch's tree | the first new node cannot replay the log |
| A new message to coordinators | an old node logs that it cannot read it. **No client noticed,** since the link was dialled again at once. So nodes now log that, and the drill reads their logs. |
| A new item in checkpoints | a node that goes back cannot start |

The last was caught by luck at first: a node writes a checkpoint only after enough log. The drill now writes 40 MiB to each shard before it changes direction.
A fourth trial has clients give a peek a deadline, which only the later rules take. Ungated, 56 calls failed as invalid, and others in their frames were never answered.
The drill sees that only at its end, since the next build's clients report then. There is no trial of a new answer.

## What the drill found

Its second run lost a lock and gave one unknown write, at an agent's restart. An agent that stops renewed nothing, so a job of 7 s outlasted its promise of 5, and an `Apply` behind it ran out of time.
That was as documented, and no way to upgrade. `agent --drain` now goes on renewing for a while. It is off by default, since supervisors are set for an agent that stops within its promises; the service file in `deploy/` turns it on.

## Figures

Five witnesses, two coordinators, two gateways, two agents and both loads shared four cores of a busy machine, so the gaps are upper bounds. Each run has 41 faults and takes a minute.

| run | failed calls, lost locks | evidence | longest gap while rolling | at the rise |
|---|---|---|---|---|
| 2,000 grants a second from each build, before `--drain` | 2, 1 | none | 60 ms | 86 ms |
| 500, with it | 0, 0 | none | 71 ms | 101 ms |

The target was no failed call and no evidence. A grant does no more work: a node reads the rules from its file in place of a constant.
