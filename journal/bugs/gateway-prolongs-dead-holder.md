# A gateway could prolong a dead holder's lease

Each frame renews its session's lease when it is stamped, however old it is. A direct client gives overdue frames to the witnesses, so no leader can save them up.
A carried one gives them only to gateways. One that kept seven back, and passed one on every 4 s after the worker had died, made a lease of 5 s last for 29 s.

It needs a worker that has no honest gateway to move to before it dies, or the few frames of its last 300 ms. Refusing old frames by their send times would make leases depend on clocks that agree.

The fix needs no clock of the worker's. Each frame says which part its worker has, and a frame that was kept back cannot acknowledge a part that came later.
So the ledger remembers one part for each carried session, with the log's age at that time. A signed frame that acknowledges it puts its own part in that place.
Frames renew nothing once the remembered part is a lease old, or 10 s. The same seven frames now keep the lock for 9 s.

The study's rule for unsigned frames counted 10 s from any signed frame. That would have made this bug worse, since each frame that was kept back would have bought 10 s more.
One kept frame can still acknowledge the remembered part. So the most is two leases and twice those 10 s, however many frames the gateway has.
