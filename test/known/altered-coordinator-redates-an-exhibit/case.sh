# The coordinator in cheat.go misbehaves. An exhibit with another certificate for the same batch must be refused, or show the same time. CONTROL=1
# repeats no header, and puts in the batch's first certificate.
#
# Symptom: ^WRONG: two valid exhibits date one payment
# Seconds: 15
. "$KNOWN/lib/leader.sh"
cheated honest
timeout 60 "$CASE" pay || broken "the worker"
[ -s certificate ] || right "the witnesses gave no second certificate"
lockledger audit --profile c/reader --archive c/archive --job pay-7 --out true.exhibit >/dev/null || broken "audit"
"$CASE" swap true.exhibit altered.exhibit || broken "swap"
when() { date +%s%3N -d "$(lockledger verify --cluster c/cluster.json --json "$1" | jq -r '.job.attempts[0].steps[0] | .certified // .no_earlier_than // "@0"')"; }
lockledger verify --cluster c/cluster.json true.exhibit || broken "verify"
lockledger verify --cluster c/cluster.json altered.exhibit || right "the altered exhibit is refused"
[ "$(when true.exhibit)" = 0000 ] && broken "the true exhibit has no time"
moved=$(($(when altered.exhibit) - $(when true.exhibit)))
[ $moved -lt 1000 ] && right "the other certificate dates the payment no later, to within a second ($moved ms)"
wrong "two valid exhibits date one payment $moved ms apart; $(pieces) pieces of evidence"
