# A large read through gateways restarts until it fails

**Found by** an independent test of gateways.

**How it showed.** A read of 16 MB at 50 Mbit/s failed after 30 s and 381 MB of traffic through two healthy gateways. Directly it took 2.7 s.

**Cause.** From reading the code: `arriving` ignores bytes from the gateway, whose greeting is stuck behind the reply. The client leaves it as silent, and each move begins the reply anew.

**Open.** No fix has been tried.

**Case.** [test/known/large-read-loops-through-gateways](../../test/known/large-read-loops-through-gateways)
