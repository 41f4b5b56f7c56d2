# One witness pauses now and then, for 0.35 s, while requests join a queue. Later two others stop.
# An audit then counts prompt replies as late. CONTROL=1 leaves the pauses out.
#
# Symptom: ^WRONG: [0-9]+ prompt replies are charged to the provider
# Seconds: 25
. "$KNOWN/lib/lib.sh"
cluster 5
lockledger put a 100 || broken put
mkfifo go
lockledger run a -- sh -c 'touch held; read x <go' &
await 20 test -e held || broken "no holder"
for _ in {1..16}; do
	control || kill -STOP "${PID[w0]}"
	lockledger add a 1 >/dev/null &
	sleep 0.35
	kill -CONT "${PID[w0]}"
	sleep 0.3
done
echo >go
wait
sleep 1

late() { lockledger audit --reply-time 200ms --json | jq .writes.late; }
[ "$(late)" = 0 ] || broken "the first audit failed, or the machine is slow"
stop w3 && stop w4 && sleep 1
late=$(late)
[ "$late" ] || broken "the second audit failed"
((late == 0)) || wrong "$late prompt replies are charged to the provider as late; with all witnesses up, the same log had none"
right "no reply is late, in either audit"
