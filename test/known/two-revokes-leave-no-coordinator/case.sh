# An operator holds the lock by which revocations take turns, and both coordinators are revoked at once. Neither is left.
# CONTROL=1 lets go of the lock after 3 s.
#
# Symptom: ^WRONG: both coordinators are revoked
# Seconds: 30
. "$KNOWN/lib/lib.sh"
cluster 3
await 30 sh -c 'lockledger status --json | grep -q standby' || broken "no standby"
for n in 0 1; do lockledger revoke --owner owner --key c$n --out $n.json >/dev/null || broken "signing"; done
lockledger run --profile operator lockledger/revoke-coordinator -- sh -c "touch held; sleep $(control && echo 3 || echo 60)" &
await 10 test -e held || broken "the lock was not granted"
lockledger revoke --profile operator 0.json &
first=$!
lockledger revoke --profile operator 1.json &
second=$!
wait $first $second
lockledger put --timeout 3s a 1 || wrong "both coordinators are revoked"
right "one coordinator is left"
