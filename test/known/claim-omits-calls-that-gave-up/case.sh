# A worker makes 50 calls a second, each with a deadline of 1 s, while both coordinators hang for 10 s. Right: the calls that the outage failed are in
# some figure of the claim other than `requests`. CONTROL=1: no outage.
#
# Symptom: ^WRONG: the outage failed [0-9]+ calls after 1 s each
# Seconds: 30
. "$KNOWN/lib/lib.sh"
up
sleep 4
from=$(date -u +%FT%TZ)
sleep 1
transfers 1 20ms 900 1s >counts &
worker=$!
mapfile -t provider < <(cat c/coordinator-*/pid)
sleep 3
if ! control; then
	kill -STOP "${provider[@]}"
	sleep 10
	kill -CONT "${provider[@]}"
fi
wait $worker || broken "the worker"
read -r paid failed <counts
sleep 3
to=$(date -u +%FT%TZ)
terms=(--profile c/reader --archive c/archive --from "$from" --to "$to" --reply-time 500ms)
lockledger audit "${terms[@]}" 2>/dev/null | tail -n 9
lockledger claim "${terms[@]}" --out month.claim --json >claim.json 2>/dev/null || broken "claim"
lockledger verify --cluster c/cluster.json month.claim
# Any count of calls will do, also one that a later release adds.
shown=$(jq '[del(.requests, .unserved_seconds, .convictions, .reply_time_ms)[] | numbers] | add' claim.json) || broken "the claim's JSON"
echo "the worker: $paid done, $failed failed after 1 s; the claim: $(jq .requests claim.json) requests, $shown late, apart or unknown"
((shown >= failed * 9 / 10)) && right "the claim has the $failed calls that failed"
wrong "the outage failed $failed calls after 1 s each, and the claim shows $shown calls as late, apart or unknown"
