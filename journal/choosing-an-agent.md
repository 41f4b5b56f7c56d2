# Leaving an agent that still answers, and going back to one

**Problem.** A worker moved only when its agent died, hung, stopped or gave a false proof. That left two holes.

- Nothing ever moved a worker back. After each of eight agents had been restarted in turn, the last had no workers, and the others all of them.
- An agent could keep its workers and serve none. One whose key is revoked need only hide that, and answer stamps. So can an honest one that is cut off from the cluster alone.

## Going back

| option | verdict |
|---|---|
| The agent tells each link to move once it is some minutes old | No worker would change. But each would dial in the way of a call, perhaps at a dead host, and for ever. And it would lead every worker in turn to an agent that keeps them. |
| Agents compare their loads | They do not know each other, nor which of them a worker may use. |
| **Each worker keeps its own random order, and goes back to an earlier agent** | Chosen. When all is well, everybody is at its first, and nobody dials. |

The worker dials beside its calls, and only when it makes one, so an idle worker has no timer. Its grants and waiting calls stay where they are, and keep their places in the queues.
It tries once in 30 to 90 s. With 10 s, the workers that had met a slow handshake at their start would have come back as a second wave.

## Leaving

A worker has no route to the witnesses, so it cannot ask whether a key is revoked. But a revoked agent can prove nothing except that it is denied.
So a worker leaves once its calls have failed for 2 s and none has been served, whatever the failures say. A rule by kinds of error would only tell a liar which kind to choose.

That also fits a worker whose calls all time out behind one holder, and every worker in an outage. So the 2 s double with each move, up to a minute, until a call is served.
Such a move costs a handshake and nothing else. The worker stays away for an hour, or the way back would lead it to the same agent each minute.

**A call with no deadline can still be kept waiting.** Its wait looks like one for a lock. A peek would tell the two apart, but thousands of honest waiters would each pay for one in the log, again and again. The manual says to stop such an agent.

Python, TypeScript and Java have the same two rules. They dial one agent at a time, so they try a random one of those that come earlier.

## The marks of a run

The three packages also took the agent's word that no `run --once` had started a job which they had called off. The proof of a call-off shows only that the job is stopped.
To put the marks into that proof would have given three checkers a new kind of proof. They now ask for the marks as the Go client does, by calls that they could already check. A call-off takes one round more.
An agent can still save a mark of failure itself. That is a write, which the log has under its key.
