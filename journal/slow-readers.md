# A peer that is slow to read keeps its link

## The problem

Links set `TCP_USER_TIMEOUT`, so that a dead path is given up in 1 to 4 s. A comment said that an overload makes nobody dial, since a slow node's
kernel still acknowledges. That was wrong: Linux also applies the limit while the peer's receive window is shut, though every probe is answered.
A witness whose core was held up lost the leader's link after 1.4 s, with all that was queued on it. A witness also lets clients' large messages wait for 2 s on purpose,
which is the whole limit of a client with a lease of 5 s.

## Options

Only the last was built.

| option | fault |
|---|---|
| Correct the comment | Overload would still cause dials, which add to it. |
| A longer limit for all links | A firewall that forgets connections would again cost every lease ([surroundings.md](surroundings.md)). |
| No limit in the kernel, and poll `TCP_INFO` on every link | Each idle link gets a timer, and a crowd has tens of thousands. A starved process would notice no dead link. |
| Have the receiver always read | That gives up the back-pressure that bounds its memory. |
| **Raise the limit while the window is shut and the peer answers** | It needs a look at `TCP_INFO`, but only now and then. |

TCP never moves the right edge of a window back. So a link remembers the edge that it last saw, and looks again only once it has written past it. A quiet link has
no timer, and a busy one looks four times in each limit. If the process is too starved to look, the short limit stands.

The raised limit is 10 s and not endless. Probes back off, so a path that dies behind a long-shut window would otherwise be noticed only minutes later.
The short limit returns at the first retransmission, or after two probes without an answer. One would not do, since `tcp_invalid_ratelimit` lets a kernel answer only two a second.
A path that was cut half a second into a stall was given up in under 3 s.

A server still gives a client that does not read only 4 s. Up to 64 MiB can wait for each, and there are thousands.

`TestAPeerThatIsSlowToReadKeepsItsLink` failed before. The effect on an overloaded cluster's goodput was not measured.
