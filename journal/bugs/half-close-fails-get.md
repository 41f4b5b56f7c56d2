# The agent cancelled a caller that shut its sending side

Found by an independent test of what public reports say of other servers.

**How it showed.** A `Get` sent with `nc -N` or socat was answered `canceled`, a code that the manual lacked.

**Cause.** net/http cancels a call at the end of its input, and the agent relies on that to take a dead waiter out of the queues.

**Fix.** On its Unix socket the agent goes on until the kernel reports a hang-up, which it does only when both sides are shut.

TCP gives the same FIN for both. Only sending tells them apart, and HTTP/1.0 has nothing to send before the reply. A byte of urgent data would do, but a forwarder passes a dead caller on as a
half-close, so dead waiters would be granted locks. On TCP it therefore remained a hang-up [until later](tcp-half-close-cancels-call.md), with a code that the manual now lists.

**Test.** `TestAgent/half_close`, which failed before. It also sees a half-closed waiter leave when it hangs up.

**Cost.** None.
