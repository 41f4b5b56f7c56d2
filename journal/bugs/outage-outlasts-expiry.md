# An outage outlasts a certificate's expiry

**Problem.** A certificate expired by the log's time of day, which moves only when a batch brings a certificate. So after an outage the first batches ran on the old time, and served a client that signed a false date.
A leader could also keep that time back on purpose. Reading for the rest of the kind found three more cases, and a test then showed each:

- An expiry barred a session only at its next frame, so a waiter that stayed silent was granted a value that had been written after its expiry.
- A witness with a slow clock answered an expired key's queries throughout an outage.
- A feed reader's question was checked when it came, and could be answered after a long pause.

| option | verdict |
|---|---|
| Witnesses refuse the batch, and the leader first gets a fresh certificate. | Built, and it stopped the shard for good. Witnesses hold a new leader's opening until it has stamped their offers, so it never gets that certificate. |
| The same, but frames with an expiry hold no batch. | A gateway's bundle mixes such frames with others, whose writes would lose their protection. |
| Signed times in view changes. | They cover only a new epoch. A pause of every node ends none, and nor does a leader that keeps certificates back for 3 s. |
| Signed notices of the time, as for leases. | The leader would need f+1 before it could stamp an offer, and witnesses would have to sign them all the time. |
| Each witness goes by its own clock. | With f witnesses down, one wrong clock refuses what the others demand, and the frame must be stamped. |
| **The leader states a date, and witnesses check it against the middle of their clocks.** | The leader always stamps, so the rule against held writes is untouched, and nothing more is signed. |

**How it works.** Statuses and echoes carry their sender's time, which costs 8 bytes each. The leader dates a batch only if the log's time is over 250 ms behind the middle clock.
A replay reports the earliest expiry that it has served, and the latest that it has ended by the date alone. Both are zero if no certificate expires, and then no batch is refused.

The time is in the echo because a status can be as old as the pause. An echo is sent after its batch was fixed, and no batch is stored without f+1.
The statuses count too, or a leader could pick the clocks by choosing who gets its proposal.

A witness cannot tell a batch that was cut late from one that lay in its socket through a pause. So it makes no evidence, and only asks for the next epoch.
With an even number of clocks it allows any time between the two middle ones. That way a leader with the true time is never refused.

**Two mistakes in the first version.** Both came from nodes that hear only some of the clocks.

- The date was the middle of the clocks that were heard. With two of five witnesses paused, two fast clocks could move it, and so end a certificate early. The date is now a time that most of all the shard's clocks have reached.
- The witnesses heard three clocks, and the leader only two, of which one was slow. After an outage they refused every batch that served an expired key, and the shard stood still for all 40 s of the test.
  A witness now tells coordinators the later of its own time and the time that it holds them to. So at least one witness finds the date late enough and stores the batch, and the others follow it.

**What is left.** With f witnesses down and another's clock slow, an honest leader goes by the slow clock, and may serve a key that expired in an outage.
With one of three down and another's clock fast, a dishonest leader can end a certificate early by as much. Both were [mended later](absent-witness-lets-a-wrong-clock-decide.md).
