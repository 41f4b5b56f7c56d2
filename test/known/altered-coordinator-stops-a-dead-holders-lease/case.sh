# The coordinator in cheat.go misbehaves. A dead holder's lock, with a lease of 5 s, must pass on at most 6 s late, or there must be evidence.
# MODE=failovers (the default) has two altered coordinators, and MODE=slow one beside an honest standby. CONTROL=1 uses neither trick.
#
# Symptom: ^WRONG: a dead holder with a lease of 5 s kept its lock
# Seconds: 50
. "$KNOWN/lib/leader.sh"
export MODE=${MODE:-failovers}
cheated "$([ "$MODE" = slow ] && echo honest || echo altered)" --archive-size 0
timeout 20 "$CASE" hold || broken "the holder"
read -r waited slowest < <(timeout 90 "$CASE" wait) || broken "the waiter"
lockledger evidence list --profile c/reader | tail -20
n=$(pieces) || broken "evidence list"
[[ "$waited" -le 13 || "$n" != 0 ]] && right "the waiter waited $waited s; $n pieces of evidence"
wrong "a dead holder with a lease of 5 s kept its lock for $waited s$([ "$waited" -ge 40 ] && echo " and more"), with no evidence; other reads took at most $slowest ms"
