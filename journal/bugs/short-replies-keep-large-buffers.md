# Short replies kept large buffers

A link drops its peer once 64 MiB of messages wait for it. That bounds memory only if a message keeps no more than its size, and two kinds did.

| reply | its size in the test | what it kept |
|---|---|---|
| a compressed chunk of a checkpoint, which a coordinator may ask for without reading | 12 bytes | 1 MiB, the room that `s2.Encode` makes for the worst case |
| the end of a page of changes, at an offset that the reader picks | 604 bytes | 1 MiB, the whole page |

Both are now copied out of their buffers. The tests' names end in `KeepsLittleMoreMemoryThanItsSize`.
