# After a job is paid, a reader sends a request that names its id and repeats a request number. The request is refused,
# and the job's exhibit can no longer be made. CONTROL=1 gives that request a number of its own.
#
# Symptom: ^WRONG: a reader's refused request stops the job's exhibit
# Seconds: 10
# Deterministic: yes
. "$KNOWN/lib/lib.sh"
up --witnesses 3 --coordinators 1
lockledger add a -25 b 25 --once pay-7 --proof proof >/dev/null || broken add
lockledger audit --job pay-7 >/dev/null || broken "no exhibit before the request"
"$CASE" "$(lockledger verify --cluster c/cluster.json --json proof | jq '.entries[0].batch')" || broken "the frame was not sent"
lockledger history x | grep -q ' read ' || broken "the frame was not stamped"
lockledger audit --job pay-7 2>refusal || wrong "a reader's refused request stops the job's exhibit: $(tail -n 1 refusal)"
right "the job has its exhibit"
