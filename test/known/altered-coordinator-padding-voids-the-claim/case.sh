# The coordinator in cheat.go misbehaves. The leader answers every call 100 ms late, and no witness has a fault, so a claim must count those calls as
# late. CONTROL=1 is as late, but pads nothing. PAD=batches (the default) or PAD=frames chooses the padding.
#
# Symptom: ^WRONG: of [0-9]+ replies that the leader delayed, .* puts [1-9][0-9]* down to the witnesses
# Seconds: 30
. "$KNOWN/lib/leader.sh"
export PAD=${PAD:-batches}
cheated honest
read -r from to calls slow < <(timeout 90 "$CASE" work) || broken "the workers"
sleep 3
echo "The worker made $calls calls, and $slow took over 50 ms."
grep -q msg=leading standby.log && right "the leader was replaced"
lockledger claim --profile c/reader --archive c/archive --from "$from" --to "$to" --reply-time 50ms --out month.claim || broken "claim"
lockledger evidence list --profile c/reader
read -r late apart < <(lockledger verify --cluster c/cluster.json --json month.claim | jq -r '"\(.late) \(.late_apart)"')
{ [ "$late" -ge 0 ] 2>/dev/null && [ "$slow" -ge 10 ]; } || broken "no figures"
[ $((2 * late)) -ge "$slow" ] && right "of $slow late replies the claim has $late as late, and $apart apart"
wrong "of $slow replies that the leader delayed, the claim has $late as late, and puts $apart down to the witnesses; $(pieces) pieces of evidence"
