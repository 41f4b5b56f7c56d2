#!/bin/bash
# One Apply overwrites 16,384 records of 2,000 bytes on nodes of 256 MiB. They pass their memory, and again at each start.
# With CONTROL=1 the same writes go as 64 jobs.
#
# Symptom: ^WRONG: one job took nodes past their memory
# Seconds: 70
exec bash "$KNOWN/lib/reproduce.sh"
