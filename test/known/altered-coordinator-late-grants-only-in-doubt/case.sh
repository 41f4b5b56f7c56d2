# The coordinator in cheat.go misbehaves. Grants that the leader keeps back for 250 ms must be late in an audit with a reply time of 150 ms. CONTROL=1
# keeps them back alike, but sends every batch to all five witnesses.
#
# Symptom: ^WRONG: of [0-9]+ grants that the leader kept back
# Seconds: 25
. "$KNOWN/lib/leader.sh"
cheated honest
read -r slow < <(timeout 90 "$CASE" work) || broken "the workers"
grep -q msg=leading standby.log && right "the leader was replaced"
sleep 2
lockledger audit --profile c/reader --archive c/archive --from 1h --reply-time 150ms || broken "audit"
read -r late doubt < <(lockledger audit --profile c/reader --archive c/archive --from 1h --reply-time 150ms --json | jq -r '.writes | "\(.late) \(.in_doubt // 0)"')
{ [ "$late" -ge 0 ] 2>/dev/null && [ "$slow" -ge 10 ]; } || broken "no figures"
[ $((2 * late)) -ge "$slow" ] && right "of $slow delayed grants the audit has $late as late, and $doubt in doubt"
wrong "of $slow grants that the leader kept back for 250 ms, the audit has $late as late, and $doubt in doubt; $(pieces) pieces of evidence"
