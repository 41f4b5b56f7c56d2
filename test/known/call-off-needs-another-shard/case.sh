#!/bin/bash
# One shard of two is down. CallOff of a job that has its id and records in the other waits for the dead one, which has its mark.
# With CONTROL=1 that trigger is left out.
#
# Symptom: ^WRONG: of [0-9]+ jobs that need only the healthy shard
# Seconds: 40
exec bash "$KNOWN/lib/reproduce.sh"
