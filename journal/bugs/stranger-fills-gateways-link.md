# A stranger can fill a gateway's link

Any frame may name any gateway, and the leader answers it with all the session's unacknowledged parts. A gateway limits such frames, but only those that it carries itself.
A direct client's 50 empty frames had 3.3 MB sent to a gateway that had never heard of it. This is open.

The replay could end a naming at the first frame that is not in the named gateway's bundle. But a leader could then cut a worker off by stamping its frames bare, so witnesses would have to deliver without a naming.
That changes rule 6, so the model must come first.
