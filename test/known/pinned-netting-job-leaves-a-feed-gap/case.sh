#!/bin/bash
# An Apply across shards deletes 4,320 records in its second shard, which grow to 64 KiB each while it waits. The feed's reader ends with a gap.
# With CONTROL=1 they grow to 1 KiB.
#
# Symptom: ^WRONG: a reader that followed a healthy cluster ended after [0-9]+ of 8640 writes: lockledger: a gap
# Seconds: 80
exec bash "$KNOWN/lib/reproduce.sh"
