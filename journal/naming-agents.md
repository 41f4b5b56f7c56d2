# Telling an agent's key from other clients'

A worker must know that the key at an agent's address is meant for an agent. [Any client's would do](bugs/any-client-key-poses-as-an-agent.md) in 0.6.0. Only the owner can say which keys those are, and five checks that ask nothing of the owner had all failed on paper.

| where the owner says it | for | against |
|---|---|---|
| A new role | It is plain to read. | Nodes and workers of 0.6.0 refuse a role that they do not know, so no agent could get it before the rise, and all would need it just after. |
| A list in the cluster file | It can also take the right away. | Each new agent would be a change of members, which pauses every shard. |
| A new mark in the certificate | No key gets it by accident. | Every agent that serves today must be enrolled again, and every script that enrols one must change. |
| **The certificate's name** | The owner already signs it, renewals and `enrol --all` keep it, and `clients` shows it. The manual has always enrolled agents as `agent-1`, so those who followed it need do nothing. | A client that happens to be called `agent-bank` gets the right too. |

The name was chosen: `agent`, or one that begins with `agent-`. `enrol` says what such a name does, and the upgrade's steps have the owner look for strays.

The name had been turned down before, since today's agents need have none, and waiting for that seemed to take two releases. The rules already give the two steps within one. A worker insists only once its cluster file has rules 6. Until then an agent with no such name reports itself as not ready, so `members` lists it and `submit` refuses. A new cluster has rules 6 from its start.

An exception for the worker's own key was weighed, since many tests ran an agent on it. It was left out: a fleet may share one key, and a thief of that could then end the others' locks early.

The check is made at the dial. So a stream from before the rise lasts, which spares the workers of an operator who has raised the rules with `--anyway` until they next dial.
