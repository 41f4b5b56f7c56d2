# A holder whose clock stops trusts a lost lock (a limit)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A holder whose clock stops, as in a paused virtual machine, trusts its lock for up to a lease after it has passed on.

**Why no fix is possible.** The cluster cannot tell a paused holder from a dead one, whose lock it must pass on. The holder cannot tell that it was paused. Asking the witnesses before each act does not help, since the pause can come between the answer and the act.
So only whoever receives the act can refuse it. The cluster refuses the holder's commit, and other systems can check its fencing token.
