# A client whose file a shard has skipped never reaches that shard

Open. A file that is copied into a profile counts for every shard, but a shard other than the first may skip it. The client then asks for the end of a set that never served there.
The model missed it because its client always starts with the first file.

The node could answer with the hand-over that spans that set. The client would then take the word of an earlier set than the one that it trusts, which changes rule 15 and needs the model first.
