# A witness that missed its own move never returned

Two witnesses have a link each way, and each sends only on the one that it dialled. A witness that was down while its port changed came back at its old address.
Its peers heard it, but dialled the new address to answer. So it never got the hand-over that would have made it listen there.

Dialling a member's earlier addresses too would reach for hosts that the owner has given up. Answering everything on the peer's own link would hide a link that works one way only, which the rules for readiness must see.
So only a hand-over goes back that way, and a peer whose status cites an earlier set is sent one unasked. A hand-over proves itself, whichever link brings it.
