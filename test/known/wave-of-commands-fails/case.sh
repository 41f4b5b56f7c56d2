#!/bin/bash
# 500 commands start at once, on the one core that all five nodes have. Many fail, though every node is up.
# With CONTROL=1 they run ten at a time.
#
# Symptom: ^WRONG: [0-9]+ of 500 commands
# Seconds: 40
# Pinned: 1
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

cluster 3
for i in {1..500}; do
	control && ((i % 10 == 0)) && wait
	{ lockledger put "name/$i" 1 >/dev/null 2>>errors || echo $? >>failed; } &
done
wait
[ -e failed ] || right "all have succeeded"
sort errors | uniq -c | sort -rn | head -n 3
wrong "$(wc -l <failed) of 500 commands have failed"
