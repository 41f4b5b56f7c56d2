# A renewal from the owner's backup is refused as expired

**Found by** an independent test of the fix for [narrowed-key-keeps-rights](narrowed-key-keeps-rights.md), which caused it.

**How it shows.** The owner shortened a key's term to 8 s, fell back to an earlier copy of its directory, and renewed the key for two hours. After the 8 s every call was told to ask the owner for a new certificate. 0.4.0 serves that key.

**Cause.** Only the owner's notes counted a key's serial. A renewal from older notes had a lower one, so the shards cut it down to the narrower one's prefixes and expiry. A narrowing from older notes repeated a serial, and bound nothing.

**Fix.** Every certificate that `enrol` gives a client has a serial from the owner's clock, or one more than the last note's if that is higher. Even a first one has it, since old notes may not know the key. No flag says whether it narrows, since old notes cannot tell.

The serial has two times: of the issue, which orders expiries, and of the owner's last choice of prefixes. With the first alone, a plain renewal from old notes would give back prefixes that had been taken away.

A witness that has left used to admit a reader only if it knew the key's newest serial. Now that each renewal has one, that would have refused every renewed reader. It compares what is left of the reader's certificate instead.

**What no order can mend.** If the owner's clock was ahead and those notes are lost too, later certificates rank first until that time. Handing one in is then refused with the reason, and revoking still works.

**Test.** `TestOldNotesCanNarrowAKeyAndWidenItOnlyIfAsked` and `TestANarrowedKeyIsRenewedByAnHeirAndAfterARestore` on real processes, and `TestARenewalThatCopiesOldPrefixesMovesOnlyTheExpiry`. The script that showed the bug passed unchanged.

**Cost.** Up to 26 bytes in a session's first frame. 0.4.0 can read no new client's certificate. A shard keeps an entry for every key with a limit that it has seen, and copies that map when one is renewed.
