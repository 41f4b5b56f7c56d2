# A caller of the agent shuts its sending side after the request, as `nc -N` and socat do, and reads on.
# Its Get of a free record is cancelled. CONTROL=1 keeps that side open.
#
# Symptom: ^WRONG: the agent cancelled
# Seconds: 5
. "$KNOWN/lib/lib.sh"
cluster 3
agent
lockledger put a 1 || broken put
shut=down
if control; then shut=none; fi
for _ in {1..5}; do
	printf 'POST /lockledger.v1.Agent/Get HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: 15\r\n\r\n{"names":["a"]}' |
		socat -t 20 - UNIX-CONNECT:agent.sock,shut-$shut >reply
	! grep -q 'context canceled' reply || wrong "the agent cancelled a Get of a free record: $(tail -n 1 reply)"
	grep -q '200 OK' reply || broken "$(cat reply)"
done
right "every Get was answered"
