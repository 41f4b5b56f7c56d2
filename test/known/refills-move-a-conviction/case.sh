#!/bin/bash
# A coordinator is convicted once. In a later period two of three witnesses get empty disks, and a claim from a new archive
# counts that conviction again. With CONTROL=1 they restart on their own disks.
#
# Symptom: ^WRONG: two valid claims for adjoining periods both count
# Seconds: 100
exec bash "$KNOWN/lib/reproduce.sh"
