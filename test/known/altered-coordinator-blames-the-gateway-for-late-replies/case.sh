# The coordinator in cheat.go misbehaves. Replies that the leader keeps from an honest gateway for 120 to 160 ms must be late in a claim with a reply
# time of 40 ms. CONTROL=1 keeps them back alike, and then sends them all.
#
# Symptom: ^WRONG: of [0-9]+ replies that the leader kept from the gateway, .* [1-9][0-9]+ apart
# Seconds: 25
. "$KNOWN/lib/leader.sh"
cheated honest --gateways 1
sleep 2
from=$(date -u +%FT%TZ)
read -r slow < <(timeout 90 "$CASE" work) || broken "the worker"
grep -q msg=leading standby.log && right "the leader was replaced"
sleep 2
to=$(date -u +%FT%TZ)
sleep 4
lockledger claim --profile c/reader --archive c/archive --from "$from" --to "$to" --reply-time 40ms --out period.claim || broken claim
read -r late doubt < <(lockledger verify --cluster c/cluster.json --json period.claim | jq -r '"\(.late) \(.late_apart)"')
{ [ "$late" -ge 0 ] 2>/dev/null && [ "$slow" -ge 10 ]; } || broken "no figures"
[ $((2 * late)) -ge "$slow" ] && right "of $slow delayed replies the claim has $late as late, and $doubt apart"
wrong "of $slow replies that the leader kept from the gateway, the claim has $late as late, and $doubt apart; $(pieces) pieces of evidence"
