# Removed witnesses left a client waiting for ever

Found by the random runs, at seed 1062500001.

**How it showed.** A client's first call in a shard never ended, though the cluster was healthy. The client kept sending overdue relays to three witnesses that had been replaced, and were still running.

**Cause.** A node gives a hand-over to the clients that have sent it a `Hello` on their link. These witnesses had restarted, and the client's new links began with a `Relay`. Two answered it, so the client counted a majority as up, and sent no `Hello` and searched for no hand-over. Two changes then removed all three before its next relay. A seated witness would have answered that with a `Lead` of the later set. A removed one said nothing.

**Fix.** A node that has left answers an overdue `Relay` of an earlier set with the hand-over, if the link has had no `Hello`.

**Test.** `TestRemovedWitnessesAnswerAClientThatHasOnlyRelayed`, which fails without the fix. Our first staging passed either way: a client whose call is not yet overdue greets the witnesses, and so hears of the change.

**Cost.** One hand-over for each such relay.

**Not kept.** Answering only from the fourth such relay changed fewer of the simulator's runs (1.6% of those with changes, against 15%), but needed a count for each link and a threshold.
