# One of two coordinators is revoked. Right: its /readyz fails, or it exits. The control revokes nobody, and expects "ok".
#
# Symptom: ^WRONG: 15 s after it was revoked for good
# Seconds: 20
. "$KNOWN/lib/profiles.sh"
small --admin
admin=$(grep -h 'admin pages' c/coordinator-1/*log* | grep -oE '127[0-9.]+:[0-9]+') || broken "no admin address"
ready() { curl -sf -m 5 "http://$admin/readyz"; }
await 10 ready || broken "not ready at the start"
control && {
	sleep 15
	ready && right "a coordinator that can lead is ready"
	broken "not ready"
}
{ lockledger revoke --owner c/owner --key coordinator-1 --out order.json && lockledger revoke --profile c/operator order.json; } || broken revoke
sleep 15
lockledger status --profile c/operator | head -2
curl -s -m 5 "http://$admin/metrics" | grep -E '^lockledger_(ready|lag_batches)'
ready || right "the revoked coordinator is not ready"
wrong "15 s after it was revoked for good, the coordinator's /readyz says ok"
