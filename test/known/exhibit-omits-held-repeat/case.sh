# A paid job is delivered again with `add --once` while its record is held. `audit --job` then shows "attempt 1 of 1".
# CONTROL=1 does not hold the record.
# Symptom: ^WRONG: the exhibit has 1 of 3 attempts
# Seconds: 20
. "$KNOWN/lib/lib.sh"
cluster 3
lockledger add account 1 --once job || broken "the first attempt"
control || {
	lockledger run account -- sh -c 'touch held; sleep 3' &
	await 10 test -e held || broken "no holder"
}
for _ in 2 3; do lockledger add account 1 --once job || broken "a repeat"; done
sleep 5
lockledger audit --job job | tee shown
n=$(grep -c '^Job job, attempt' shown)
((n == 3)) || wrong "the exhibit has $n of 3 attempts"
right "the exhibit has all 3 attempts"
