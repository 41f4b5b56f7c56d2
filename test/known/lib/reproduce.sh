#!/bin/bash
# Runs the case's testdata/run.sh, which is a whole reproduction from an independent test, with its own harness.
[ "$CONTROL" = 1 ] || unset CONTROL
unset LOCKLEDGER_PROFILE
exec bash "$HERE/testdata/run.sh" "$(command -v lockledger)"
