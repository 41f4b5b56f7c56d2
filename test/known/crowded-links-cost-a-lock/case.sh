#!/bin/bash
# One key's clients have all the links that the nodes will give them, and each holds a lock. A command with another key must not cost one of them its lock.
# With CONTROL=1, they have links to spare.
#
# Symptom: ^WRONG: a healthy holder has lost its lock
# Seconds: 25
# Fixed: yes
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

control || WRAP="prlimit --nofile=300"
cluster 3
lockledger enrol --owner owner --role worker --key "$(key other)" --out public/other >/dev/null || broken enrol
cp public/other/* other/
"$CASE"
