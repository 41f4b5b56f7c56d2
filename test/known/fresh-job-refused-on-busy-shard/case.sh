# On a shard that has 500 ids a second, an agent is paused for 60 s. New jobs without firstTried, which are sent after it has woken and reach
# the shard at once, are refused for 10 s with "a Once id was out of reach". CONTROL=1 pauses it for 30 s.
# Symptom: ^WRONG: [0-9]+ of 8 new jobs
# Seconds: 165
. "$KNOWN/lib/lib.sh"
up --witnesses 3 --retention 20s --archive-size 0
agent
AGENT=$!
"$CASE" &
pause=60
control && pause=30
sleep $((145 - pause))
kill -STOP $AGENT
sleep $pause
kill -CONT $AGENT
for i in $(seq 8); do
	sleep 0.5
	curl -s --unix-socket agent.sock http://agent/lockledger.v1.Agent/Apply -d '{"changes": [{"name": "n", "add": 1}], "once": "new-'"$i"'"}'
	echo
done >answers
refused=$(grep -c deadline_exceeded answers) && wrong "$refused of 8 new jobs were refused: $(head -n 1 answers)"
right "all were paid"
