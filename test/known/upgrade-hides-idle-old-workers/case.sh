#!/bin/bash
# Three workers of the earlier release are idle while every server is upgraded. `members` misses them, and `submit` shuts them out.
# With CONTROL=1 each makes a call after the restarts.
#
# Symptom: ^WRONG: members did not list these running old workers
# Seconds: 120
exec bash "$KNOWN/lib/reproduce.sh"
