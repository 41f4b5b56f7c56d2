# The round trip between the coordinators and everyone else grows from nothing to 200 ms, as after a change of route. No packet is lost, and no rate is limited.
# The tolerance is right for it. One client then writes 1 MB about once a second. No honest leader may be blamed and replaced for that.
# With CONTROL=1, the round trip is that long from the start. TCP sets TCP's congestion control.
#
# Symptom: ^WRONG: [0-9]+ failovers
# Seconds: 35
# Fixed: yes
. "$KNOWN/lib/lib.sh"
. "$KNOWN/lib/long-path/cluster.sh"
epoch() { lockledger status --json | jq '.shards[0].epoch'; }
before=$(epoch)
slowest=$(long-path write) || broken "$slowest"
failovers=$(($(epoch) - before))
records=$(lockledger evidence list --json --profile operator | jq '[.[]? | select(.kind == "delay")] | length')
((failovers == 0 || records == 0)) || wrong "$failovers failovers and $records delay records; a small write of another client took $slowest"
right "$failovers failovers and $records delay records; a small write of another client took $slowest"
