# On TCP, the agent cancels a caller that shuts its sending side (open)

This is what is left of [half-close-fails-get](bug-half-close-fails-get.md). The last release has it too.

**How it shows.** A call that is sent as by `nc -N` gets `canceled`.

**Why it is open.** TCP gives the same FIN for a caller that has died and for one that still reads. Only sending tells them apart, and a caller that dies after that sends no second FIN.
So the agent could no longer take every waiter that hangs up out of the queues, and a dead one's grant would hold up the others. No fix was tried.

**Test.** `TestAgent/half_close_on_TCP`, which is expected to fail.
