# The cluster file names its rules

## The problem

An arbiter keeps a verifier for years, and the accuser chooses what to show it. Both verifiers of 0.5.0 [convicted an honest coordinator](bugs/old-verifier-convicts-new-answer.md) by an answer that they did not know.
Two things were needed: to shut out verifiers that we can no longer change, and to let later ones know when they are too old.

## What a verifier could take for a cheat

| signed thing | with content that the verifier does not know | so |
|---|---|---|
| A delivery | Its parts are opaque, so the signature verifies and the part is "false". | **It convicts.** |
| A body, under a header or a proposal | Its hash is over the decoded frames. An unknown tag, layout or flag does not decode, so it is "unsigned". Operations are never judged. | Safe, while known bytes keep their meaning. |
| A fork, rival proposals, two parts | Only hashes and positions are compared. | Likewise. |
| A finding, a report, a delay record, a claim | An unknown charge is malformed, or only repeats its signers' word. | Safe. |
| A proof of a grant, an exhibit | It "does not verify", which accuses nobody but calls a true file false. | Needs a third outcome. |
| An archive | The header's number stopped the replay. | The accused could plead it. |

## Options

| option | verdict |
|---|---|
| Give no verdict if the header's rules are unknown. | The accused chooses that number, so every cheat would sign 999. |
| Excuse a delivery that has a valid certificate. | A receipt has none, and an honest receipt would still convict. |
| A new domain for each rules number. | It shuts out old verifiers, but they then call true evidence false, and cannot say why. Needed once, for those that are released. |
| **The owner's file names the rules.** | Built. The accused cannot sign it, and the epoch says which file counts. An accuser who shows an older copy gets "it needs another version". |
| New domains for headers and proposals too. | It would also shut out the verifiers of 0.2.0 and 0.3.0, which know no sets. But those of 0.5.0 would call every true proof and every true fork of an upgraded cluster false. In its place a test holds that rules 5 allow no batch that those convict. |

## Details that mattered

- **Both domains count.** My first plan chose the domain by the header's number. Then a cheat of the past who had signed rules 9 would have lost its conviction, and the number would have excused after all. So either signature binds, and the old one binds to rules 4 at most.
- **The rules come last in the signed bytes,** and only if the file has them. All before them gives its own length, so no file can gain or lose them. Every released vector is unchanged; the new ones are only added.
- **A third domain for files was not used.** A revocation carries a version of the first file, and a changed file in the same domain could have passed for one.
- **A first file stands for another only with the same rules.** Old releases signed the first file again, and two such versions must not hold one set to different rules. So rules rise only by a change, between epochs.
- **A missing file stays a failure,** with status 1. With the current file, such an epoch is simply false. Only unknown rules, or an unknown format of the file, give status 3.
- **What does not decode has no epoch.** It gets no verdict if the newest file has unknown rules, since it may be of a later form.
- **New clusters name rules 5,** though leaving them out means the same. That gives them format 3, which every earlier verifier refuses by name.

## With the released programs

Both were built from 7f80ba02. The delivery is certified, under rules 5, with answer 26.

| input | Go, 0.5.0 | TypeScript, 0.5.0 | both, 0.6.0 |
|---|---|---|---|
| signed in the old domain | **convicts** | **convicts** | convict, since rules 5 had no such answer |
| signed as 0.6.0 signs | signature false | unsigned | convict, likewise |
| the same, with a file that names rules 5 | has format 3 | invalid file | convict, likewise |
| in an epoch of unknown rules | has format 3 | invalid file | cannot judge, status 3 |
| the same, with the file from before | needs version 2 | needs version 2 | need version 2 |

A cluster was made by 0.5.0 and run on by 0.6.0. Both old verifiers accepted a new proof of a grant. The old `verify` stopped at the archive's first batch of rules 5 and asked for a newer release.

## For rolling upgrades

`File.MaxRules` is what an epoch allows, and `cluster.KnownRules` what the program knows. Nodes still sign `wire.Rules`, which is the same for every file that they accept: a profile or an order with later rules is refused.
A release that knows rules 6 must sign by the file, refuse a batch above it, and give `Answer.In` its new answers. Verifiers need nothing more.
