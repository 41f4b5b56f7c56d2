# An older certificate keeps a narrowed key's rights

**Found by** an independent test of permissions.

**How it showed.** A key was renewed without the prefix `bank-9/`, and used its new certificate. An old copy of its profile could still write there, though `clients` no longer listed the prefix. The manual and `enrol` warn of this.

**Cause.** Credentials have no serial number, and no node remembers a key's newest. Each is good until it expires.

**Open.** No fix has been tried.

**Case.** [test/known/narrowed-key-keeps-rights](../../test/known/narrowed-key-keeps-rights)
