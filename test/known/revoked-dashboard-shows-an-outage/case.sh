# The key of a running dashboard is revoked, and the cluster goes on serving. In the control its certificate expires instead.
#
# Symptom: ^WRONG: the dashboard says Not serving
# Seconds: 15
. "$KNOWN/lib/profiles.sh"
small --coordinators 1
if control; then enrol viewer reader --expires 4s; else enrol viewer reader; fi
spawn dashboard lockledger dashboard --profile viewer
await 20 grep -q http dashboard.log || broken dashboard
page() { curl -s "$(grep -oE 'http://[^ ]*/' dashboard.log)"; }
refused() { page | grep 'refuse this profile'; }
if ! control; then
	lockledger revoke --owner c/owner --key "$(key viewer)" --out order.json >/dev/null || broken "revoke --owner"
	lockledger revoke --profile c/operator order.json || broken revoke
fi
await 20 refused || broken "the profile is not refused"
sleep 2
lockledger put a 1 || broken put
page | grep -q '<b>Not serving' && wrong "the dashboard says Not serving of a cluster that serves"
right "the dashboard claims no outage"
