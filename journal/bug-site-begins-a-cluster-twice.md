# A site could begin a restored cluster twice

Found by reading the code.

**How it showed.** After a second restore, a site took the owner's files of the first again, and made that cluster's first data once more. With every site doing so, its tokens would be issued again.

**Cause.** The file `initialised` named only the latest cluster.

**Fix.** It names them all.

**Test.** The transcript `data.txtar`, which failed before.

**What remains.** A site that has lost that file too, with its whole directory, cannot be told from a new one: it has the same key, files and backup, and the owner is offline. Tokens are a function of those inputs and the log, so only the time of day or chance could tell the two starts apart.
Chance does not make tokens rise. Starting them at the microseconds since the owner signed would, but one clock that is years ahead would then use up the incarnation's 48 bits, and locks are promised not to depend on clocks.
That holds only while files go one way, from the owner to the sites. If each site first drew a nonce, and the owner signed over those, a site that had lost its directory would need a new signature.
That adds a trip from every site to the offline owner in the middle of a disaster, refuses the released procedure, and fails again if the nonce is saved with the key. It was not built.
The clock was then tried: at a restored shard's first certificate, the ledger's count of tickets was raised by the witnesses' time, up to half of the 48 bits. The case still gave the same token twice.
That count only begins new chains. A restored record goes on from the next ticket in its own last entry, which every site must write alike before any time is certified.
So a jump would need a new kind of step in each record's chain, for every checker to learn, and tokens would still repeat after a clock was set back. It was dropped.
Two such clusters also share an id, so that honest batches of each would prove a fork. The case in `test/known/site-begins-a-cluster-twice` shows the repeated token, and the manual says to have the owner sign again.

**Cost.** None.
