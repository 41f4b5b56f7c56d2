# A narrower certificate binds nothing until it is used

**It is open.** It is what the fix for [narrowed-key-keeps-rights](narrowed-key-keeps-rights.md) left, and that page has its cause and its test.
