# One release at a time

## The problem

[Rules 2](rules.md) kept old clients working and let nodes restart one by one. With every message frozen, fixes hid their data where it fitted: a reader's rules in half a byte of `Fetch`,
a limit in the top byte of `Relay.Acked`, a signer in a short id, and a second message number for batches. `status` and `revoke` had to reason about mixed clusters.
Three known issues existed only for old clients, and could not be fixed, since those sign too little.

## Options

| option | verdict |
|---|---|
| Go on admitting old clients. | Each new rule needs an old path beside it, and those issues stay. |
| Refuse old clients, but let nodes mix. | It keeps most of the code, to save little: that order of restarts paused each shard too. |
| **Refuse every other protocol at the handshake, and stop the cluster once.** | Built. Old data still opens and replays. |

## The refusal

Released programs read one byte after their greeting, and one of its values makes them say "rebuild a client with the cluster's release". So that byte stays. They cannot be made to say more:
admitting them and answering each request with a refusal would have read as a revoked key. The new greeting adds each end's version, behind the bytes that old programs read, in a layout that later releases keep.

Tried on real processes, against 0c0e2aae:

| program | against | fails after |
|---|---|---|
| old `Open` | new nodes | 103 ms, which is its first look at the dials |
| nine old commands | new nodes | 42 to 350 ms. `archive` logs the reason and keeps trying |
| new `get`, `put`, `status`, `locks`, `evict`, `export` | old nodes | 47 to 363 ms |

An old client that is already open only finds the cluster unavailable. The node's log names its key and address.

`Open` used to give up on any one refusal for a version. That was harmless while releases could mix, but now one site that missed the upgrade would have failed clients at random. It takes a majority of a shard's witnesses.

## The upgrade

A cluster of three shards on 0c0e2aae was stopped amid transfers across shards, and started on this release. The old client's locks ended with its lease, the accounts summed to zero after 10,444 writes,
and an archive that both releases had written verified as one log. The old program refuses the upgraded data, and the new one still opens it afterwards.

## What stays

A witness still countersigns only its own rules, since a cheating leader could name older ones for a shard's first batch after the upgrade. The complaint that named such a leader is gone, because no honest one can be in that state.
It gets no certificate, and is replaced like any leader that settles nothing.
