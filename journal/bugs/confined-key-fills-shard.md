# One prefix can fill a shard for all

**Found by** an independent test of permissions.

**How it showed.** A confined key imported about 1,200 values of 60 KB into nodes of 200 MiB. The shard became full, and another bank could neither pay with a `Once` id nor make room. The manual admits this.

**Cause.** A shard has one `full` flag for every key, and credentials carry no quota of bytes.

**Open.** No fix has been tried.

**Case.** [test/known/confined-key-fills-shard](../../test/known/confined-key-fills-shard)
