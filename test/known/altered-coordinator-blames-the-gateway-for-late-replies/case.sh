# The coordinator in cheat.go misbehaves. Replies that the leader keeps from an honest gateway for 120 to 160 ms must be late in an audit with a reply
# time of 80 ms. CONTROL=1 keeps them back alike, and then sends them all.
#
# Symptom: ^WRONG: of [0-9]+ replies that the leader kept from the gateway
# Seconds: 25
. "$KNOWN/lib/leader.sh"
cheated honest --gateways 1
read -r slow < <(timeout 90 "$CASE" work) || broken "the worker"
grep -q msg=leading standby.log && right "the leader was replaced"
sleep 2
lockledger audit --profile c/reader --archive c/archive --from 1h --reply-time 80ms || broken "audit"
read -r late doubt < <(lockledger audit --profile c/reader --archive c/archive --from 1h --reply-time 80ms --json | jq -r '.reads | "\(.late) \(.in_doubt // 0)"')
{ [ "$late" -ge 0 ] 2>/dev/null && [ "$slow" -ge 10 ]; } || broken "no figures"
[ $((2 * late)) -ge "$slow" ] && right "of $slow delayed replies the audit has $late as late, and $doubt in doubt"
wrong "of $slow replies that the leader kept from the gateway, the audit has $late as late, and $doubt in doubt; $(pieces) pieces of evidence"
