# The coordinator in cheat.go misbehaves. Reads that pass a write by over a second must leave evidence. CONTROL=1 has the same load, but the leader logs
# each certificate at once.
#
# Symptom: ^WRONG: [0-9]+ reads, made up to [0-9]+ ms after a write, were answered ahead
# Seconds: 40
. "$KNOWN/lib/leader.sh"
cheated honest --archive-size 0
read -r passed reads slowest rate < <(timeout 100 "$CASE" work) || broken "the workers"
sleep 2
lockledger evidence list --profile c/reader
n=$(pieces) || broken "evidence list"
echo "The other load was $rate MiB a second. The standby led $(grep -c msg=leading standby.log) times."
[[ "$passed" -gt 1000 && "$n" = 0 ]] && wrong "$reads reads, made up to $passed ms after a write, were answered ahead of it (the slowest in $slowest ms), with no evidence"
[ "$rate" -ge 50 ] || broken "this machine carried only $rate MiB a second"
right "reads passed a write by at most $passed ms; $n pieces of evidence"
