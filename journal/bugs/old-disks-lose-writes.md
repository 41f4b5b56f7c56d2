# Old disks can lose writes (a limit)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A majority of old disks, or `--vouch` for an old disk that no peer can refute, loses acknowledged writes with no error.

**Why no fix is possible.** Take two histories. In one, the witnesses lose power at some moment. In the other they go on, acknowledge a write, and get back their disks of that moment, while any that still has the write is away. Every node in reach has the same bytes in both, so whatever serves in the first serves in the second.
Only a record that cannot be put back would tell them apart, such as a counter in hardware, and that would be one more disk to trust. `--vouch` is the operator's word that the first history is the true one. To doubt it is never to start while a witness is missing.
