# Slow links failed backups

An independent test of backups found that 16 shards always failed at 20 Mbit/s, with "context deadline exceeded".

**Cause.** `ask.Link` gave the dial, the request and the whole reply one deadline, however well the bytes flowed.

**Fix.** The link times out on silence: each read of its socket, in the handshake too, has the deadline. A coordinator's reply keeps a deadline for the whole, since it could trickle for ever.
`Log.Next` does not count the time that full replies take against its patience.

**Test.** `TestAReplyThatKeepsComingMayTakeAnyTime` in `ask`.

**Cost.** None on the path of a grant, whose links set no deadline.
