# The coordinator in cheat.go misbehaves. It is revoked, and an honest one leads. Its messages must neither stall the shard nor block its removal.
# CONTROL=1 sends as many bytes, in a form that the witnesses drop unread.
#
# Symptom: ^WRONG: a revoked coordinator stalled calls
# Seconds: 65
. "$KNOWN/lib/leader.sh"
cheated honest --archive-size 0 --witnesses 3
{ lockledger revoke --owner c/owner --key coordinator-0 --out order.json >/dev/null && timeout 30 lockledger revoke --profile c/operator order.json; } || broken "revoke"
logs standby msg=leading
sleep 1
read -r stalled < <(timeout 60 "$CASE" work) || broken "the worker"
lockledger members change --owner c/owner --out change --remove coordinator-0 >/dev/null || broken "members change"
timeout 30 lockledger members submit --profile c/operator change/order.json && removal="took effect" || removal="had not taken effect after 30 s"
rm cheat
sleep 5
lockledger evidence list --profile c/reader
[[ "$stalled" -lt 3000 && "$removal" = "took effect" ]] && right "calls stalled for $stalled ms of 15 s, and the removal took effect"
wrong "a revoked coordinator stalled calls for $stalled ms of 15 s, and its removal $removal; $(pieces) pieces of evidence"
