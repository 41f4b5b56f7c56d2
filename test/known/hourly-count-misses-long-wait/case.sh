#!/bin/bash
# A read waits 13 minutes for a lock, and then its reply is late. A claim that adds up hours does not count it as a whole replay does.
# With CONTROL=1 it waits a minute.
#
# Symptom: the hours add up to .*, and a whole replay has
# Seconds: 90
# Deterministic: yes
cd "$CHECKOUT" && go test -count 1 -tags known -run '^TestACallThatOutwaitsItsHourIsCountedAsInAWholeReplay$' ./internal/tools/audit
