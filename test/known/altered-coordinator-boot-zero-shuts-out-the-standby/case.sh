# The coordinator in cheat.go misbehaves. With two shards, coordinator-0 answers the witnesses and never leads. The honest coordinator-1 must serve in
# its place. CONTROL=1 does the same with an ordinary boot number.
#
# Symptom: ^WRONG: beside an honest coordinator, shard 0 answered a read in only
# Seconds: 45
. "$KNOWN/lib/leader.sh"
cheated none --archive-size 0 --shards 2
spawn standby lockledger coordinator --dir c/coordinator-1
logs standby 'msg=leading.* shard=1'
sleep 2
read -r served < <(timeout 90 "$CASE" work) || broken "the worker"
grep -h 'promised an epoch.* shard=0' c/witness-0/*log* | tail -8
lockledger evidence list --profile c/reader
[ "$served" -ge 24 ] && right "shard 0 answered a read in $served of 30 s"
wrong "beside an honest coordinator, shard 0 answered a read in only $served of 30 s; $(pieces) pieces of evidence"
