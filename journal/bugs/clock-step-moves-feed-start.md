# Clocks that are set across a restart move a reader's start

**It is open.** It is what the fix for [follower-starts-late-in-silence](follower-starts-late-in-silence.md) left, and that page has its cause and its test.
