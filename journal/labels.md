# Who holds a lock: names, labels and times

**Problem.** `locks` and the dashboard showed sessions and keys in hexadecimal. Many processes share a key, so an operator could not tell which worker to call, or how long it had held a record.

## How a witness learns them

| option | verdict |
|---|---|
| From the client's certificate and greeting, on its link | A client behind a gateway has no such link, and a witness that restarts would know nothing of a holder that hangs, which is the one that matters. |
| A new operation | Every reader of operations would have to know it, and empty first frames would no longer be empty. |
| **A badge in the session's first frame** | It costs at most 236 bytes once for each session, and goes into checkpoints with it. The provider can read it, as it can every value. |

## A name is the owner's word

The name could have gone into the credential, whose signature every node checks. That would have changed the proofs of forged frames and the second verifier, for something that gives no right.
The owner signs it apart instead, and the command or dashboard that shows it checks that signature. A client that claims another's name is shown without one.

## Times

Witnesses already guessed how long a queue had stood still, by comparing listings that are 5 s apart. That gives no time for each ticket, and starts again at each restart.
A request now keeps the log's age at which it was made, and how long it waited. They fit into the eight bytes that its count of grants had, so a request still fills three cache lines.
The log's age does not follow clocks that are set, and it counts an outage as a second at most.

## The agent

A label belongs to a session, and the agent's callers share theirs. Giving each wrapper its own host and process by default would have opened a client, with all its links, for every short script.
So callers get the agent's label unless they give one, and the agent keeps a client for each of up to 32 labels. Beyond that it closes an idle one or, failing that, shows its own label, since no call should fail for a label.
