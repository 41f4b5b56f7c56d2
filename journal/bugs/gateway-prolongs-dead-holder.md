# A gateway can prolong a dead holder's lease

Each frame renews its session's lease when it is stamped, however old it is. A direct client gives overdue frames to the witnesses, so no leader can save them up.
A carried one gives them only to gateways. One that kept seven back, and passed one on every 4 s after the worker had died, made a lease of 5 s last for 29 s. This is open.

It needs a worker that has no honest gateway to move to before it dies, or the few frames of its last 300 ms. Refusing old frames by their send times would make leases depend on clocks that agree.
