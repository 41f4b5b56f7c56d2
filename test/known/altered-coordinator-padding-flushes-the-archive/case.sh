# The coordinator in cheat.go misbehaves. The leader is late for 8 s. Then no client calls, and it pads the log for 20 s. The late replies must still be
# claimable from an archive of 200 MB, or the padding must leave evidence. CONTROL=1 pads nothing.
#
# Symptom: ^WRONG: the claim had [0-9]+ late replies; after 20 s of padding
# Seconds: 45
. "$KNOWN/lib/leader.sh"
cheated none --archive-size 200MB
read -r from to < <(timeout 60 "$CASE" work) || broken "the worker"
late() { lockledger claim --profile c/reader --archive c/archive --from "$from" --to "$to" --reply-time 50ms --out "$1" >&2 && lockledger verify --cluster c/cluster.json --json "$1" | jq .late; }
sleep 3
before=$(late before.claim)
[ "${before:-0}" -ge 10 ] || broken "the first claim has no late replies"
touch pad
sleep 20
rm cheat
sleep 3
after=$(late after.claim)
du -sm c/archive
lockledger evidence list --profile c/reader
n=$(pieces) || broken "evidence list"
[[ "${after:-0}" = "$before" || "$n" != 0 ]] && right "the claim had $before late replies, and has ${after:-0}; $n pieces of evidence"
wrong "the claim had $before late replies; after 20 s of padding it has ${after:-0}, with no evidence"
