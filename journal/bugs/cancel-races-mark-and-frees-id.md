# A cancel that races `MarkDone` frees the id

A second independent test found [context-ending-at-mark-frees-the-id](context-ending-at-mark-frees-the-id.md) under this name, in about one aimed try of 150. That page has the cause, the fix, the test and the cost.
