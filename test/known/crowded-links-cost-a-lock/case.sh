#!/bin/bash
# One key's clients have all the links that the nodes can take, and each holds a lock. A command with another key then costs one of them its lock.
# With CONTROL=1, they have links to spare.
#
# Symptom: ^WRONG: a healthy holder has lost its lock
# Seconds: 25
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

control || WRAP="prlimit --nofile=300"
cluster 3
lockledger enrol --owner owner --role worker --key "$(key other)" --out public/other >/dev/null || broken enrol
cp public/other/* other/
"$CASE"
