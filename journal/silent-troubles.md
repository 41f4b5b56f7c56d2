# Six troubles of a host that nothing named

Each was found by deploying as the manual says, or by reading what the kernel documents.

## A node's own name on loopback

Debian's installer writes `127.0.1.1 NAME` into the hosts file. Every node then listened on loopback alone, and `status` said to start the witnesses.
A warning would have left the cluster down. Always listening on all addresses would open a port on networks that the owner did not name, and would break
nodes that share a host and a port. So a node listens on all addresses only if its address is a name other than `localhost`, that name is loopback here, and some other node is elsewhere.
A peer whose name does not resolve counts as elsewhere, since loopback names come from the hosts file and always resolve. The line `started` now gives the address.

## Two processes with one coordinator's key

They took the lead from each other 44 times in 20 s, and the logs said "it has restarted". The first plan was to count links that are replaced within a second.
That is a guess with two thresholds, and it proved needless: each heartbeat carries its process's boot number, and an ended process never speaks again.
So a number that returns after another has replaced it shows two processes, and no run of restarts can. Witnesses log it, and `status` names it.
The witnesses do not choose between the two, since either could be the one that the operator means to keep. A second coordinator takes the lead and keeps it, as before.

## `LeaderHasNoClients` with only commands

The rule read a gauge of clients at the instant of each scrape, and a command lives for milliseconds. It paged after about 160 s of healthy payments.
A count of accepted links would be raised by a monitor's `status` from a host that can reach the leader. The leader now counts the frames that clients send it directly, and the rule is quiet while that rises.

## Inodes

Witnesses stopped with "no space left on device" and 50 GiB free. Taking no inodes for no bytes would have reused every warning, but the store would then delete
its old log, the shard would be declared full, and the advice would be wrong. Inodes have their own metric, alert, log line and advice, and the error names them. Btrfs reports none, which counts as no limit.

## `memory.high`

The library that reads a control group's limit knows only `memory.max`. Under systemd's `MemoryHigh=` a node planned for the whole machine, and the kernel would throttle it.
It now takes the least `memory.high` of its group and those above. This is tested against files that stand in for the kernel's, and has not run under a real limit.

## The archive

Its unit fixed the metrics to loopback, while the manual said to scrape them from another host. The nodes' units had a variable for that, which no page mentioned. All three now have it, and
the manual has the step. Loopback stays the default, since the pages have no authentication.
The archive also said nothing before its disk filled, and by default it drops nothing. At the peak it writes 4 GiB in eight minutes, so beside a fixed threshold one alert follows the trend, a day ahead.
