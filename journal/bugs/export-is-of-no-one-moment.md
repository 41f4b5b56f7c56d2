# An export had a deposit, and lacked the withdrawal before it

An independent test of shards found this. Two shards had their own hosts, and the exporter was 50 ms further from one. Tellers withdrew 100 and, once that was acknowledged, paid it in elsewhere. 11 of 32 exports showed a teller with 200.

Each shard was asked for the end of its log by itself, and the questions arrived at different times. Cites keep one commit whole, but nothing tied two commits together.
`backup`, a confined export, `changes --cursor` and `Client.Cursor` all ended that way.

## The fix

They now ask about the past, through `host/moment`. It reads every witness's clock, picks an instant, and asks each witness for the last batch that it had saved by then. A shard ends with what a majority had.
A majority saves a write after its call and before its acknowledgement, so those ends respect every order that a program can see. The instant is after each clock's reading, so writes from before the call are in it whatever the clocks say.

A reading bounds a clock's offset to within a round trip. A clock counts as agreeing with the rest if its bounds allow that, and otherwise is corrected by as little as they need.
So distance moves no right clock, and a shard whose clocks are an hour off is still cut with the others.

A false cite used to take one shard on, alone, for some rounds before anybody checked it. It is now checked first.

`TestACutHasNoWriteWithoutThoseBeforeIt` and `TestAFalseCiteTakesNoShardPastTheMoment` fail without the fix.

## What lost on paper

| design | why not |
|---|---|
| A client cites its last commit in other shards | It misses an order that passes through another process, and costs every commit. |
| Ask until two rounds give the same ends | A busy cluster never does. |
| Hold all certificates while the ends are read | It needs no clock, but any reader could stall settlement for its own round trip. |
| Correct each clock to the middle of its bounds | A link that is slower one way then moves a right clock by half the difference. |
| Go by the times in the log | A witness has none for a batch that it fetched, and a confined key may not read them. |

## Costs, and what remains

A witness reads its clock once more for each batch, and keeps 256 KiB for each shard. A cut of several shards takes five more round trips on new links, and 250 ms more if a witness hangs.

Two shards' clocks may differ by less than the reader can measure, and yet by more than lies between an acknowledgement and the saving of the next write. That takes a distant reader and badly kept clocks together.
No reader can do better without holding up commits: moving one shard's events and its clocks by the same amount changes no message.
