# A cluster begins only once

**The problem.** Every site loses its directory but for its key, and starts over from the backup and the files that the owner signed for the last restore.
Tokens are a function of those inputs and the log, so the new cluster issues the old one's tokens again. A script that did so got the same token twice, every time.
The two clusters also share an id, so honest batches of each would prove a fork. The same holds for the files of `init`, which no case had covered.

A site that has lost everything cannot be told from a new one, and the owner is offline. Only something that was fresh for the first start, and is gone at the second, can tell them apart.

## What was tried before

| design | why it lost |
|---|---|
| A file `initialised` beside the key names the cluster, and later every cluster that was begun there. | It forbids by being present, so losing it permits. It is lost in just the disasters that call for a restore. |
| Tokens start at a random number. | Chance does not make them rise. |
| Tokens start at the time since the owner signed. | One clock that is years ahead uses up the incarnation's 48 bits, and locks are promised not to depend on clocks. It was built, by raising the count of tickets at a restored shard's first certificate, and the case still gave the same token twice: that count only begins new chains, and a restored record goes on from its own last entry, which every site writes before any time is certified. A jump would need a new kind of step for every checker, and would still fail after a clock was set back. |
| The manual says to have the owner sign again. | The wrong way exited 0. |

Nonces were considered then, and turned down for three costs: a trip from every site to the owner in a disaster, a break of the documented steps, and a nonce that is saved with the key.
The design below shrinks the first two. The third remains.

## The design

Turn the file around, so that it permits by being present. A site holds a nonce, the owner signs over it, and making first data removes it. Whatever a site loses, it then fails safe: it can refill, and never seed.

- **A new key is its own nonce.** The cluster file already signs over each witness's key, and the key already travels to the owner. So `keygen` leaves a nonce that equals the new public key, and the steps of a first deployment stay as they were.
  A key that comes back from a safe has no such file, and `keygen` writes none for a key that exists. The first draft had `init` take `--nonce` for every witness, which would have broken every deployment script for no gain.
- **A majority is enough.** Witnesses without first data count as emptied, and a shard whose majority is emptied never opens. That was checked with one seeded witness of three: it stayed down, and `--vouch` was refused.
  Any two majorities share a witness, whose nonce the first start spent. So the owner need not wait for a site that is slow to answer, and refuses to sign with fewer, before an incarnation is spent.
- **The signature is a file of its own,** `permit`, and not a member of the cluster file. A nonce matters for one command at one site, while the cluster file is read for ever, by every checker. A new member would have needed a second format in both verifiers.
  Hashing the nonces into the cluster's id would have left the format alone too, but each site would then need all the others' nonces to check it.
- **The nonce lies beside the key, and not in `data/`,** where a review had put it. A site can then draw it while the old cluster runs, and moving `data/` away does not lose it. The file exists only between the draw and the first start.
- **The order is load, spend, vote.** A wrong or damaged backup leaves the nonce for another try. A crash after the spending leaves data without a vote, which counts as emptied. With the vote first, a crash would leave a seeded witness with a live nonce.

`up` and `restore --local` are unchanged. They make keys, cluster file and data in one step, so there are no old files to start from.
The file `initialised` is no longer written or read.

**Test.** The transcript `nonce.txtar` starts over from the files of `init` and of a restore, and sees both refused, and then a higher token after the owner has signed again. It fails when the check is taken out.

## What no offline scheme can close

- A majority that copies its nonces before they are spent, and puts them back, repeats the first start exactly. So does a snapshot of their disks from that while.
- An owner's directory that is put back to before a restore signs the same incarnation again.
- Files that the owner signed, and that no site used, still work while their nonces are unspent, even after a later restore on other hosts. Their tokens are new, but lower. The owner is now [stopped before that later restore](bugs/tokens-repeat-or-fall.md).
