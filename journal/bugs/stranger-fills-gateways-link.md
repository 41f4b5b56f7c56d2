# A stranger could fill a gateway's link

Any frame may name any gateway, and the leader answers it with all the session's unacknowledged parts. A gateway limits such frames, but only those that it carries itself.
A direct client's 50 empty frames had 3.3 MB sent to a gateway that had never heard of it.

The replay could end a naming at the first frame that is not in the named gateway's bundle. But a leader could then cut a worker off by stamping its frames bare, so witnesses would have to deliver without a naming.
That changes rule 6, so the model must come first.

The fix changes no rule of the log. The replay only notes whether a session's last frame was in a bundle of the gateway that it has named, and the leader sends the part only then.
A leader that stamps frames bare gains nothing, since it could keep the parts back anyway, and the witnesses still deliver by the naming.

A message with which the gateway refuses a session's parts was written first, in "Give frames tokens, and a light layout that a bundle may hold unsigned". It lost because each new session would still have got one reply through, of up to 32 MiB.
