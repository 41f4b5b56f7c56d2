# A failed second start deletes a running node's pid file

An independent test of operations found this. It shares its cause, fix and test with [pid-file-blocks-full-disk-start](pid-file-blocks-full-disk-start.md).
