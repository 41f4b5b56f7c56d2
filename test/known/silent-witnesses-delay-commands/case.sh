# Most witnesses are paused when `get` starts. It should give up after 3 s, and takes 9. CONTROL=1 kills them instead.
#
# Symptom: ^WRONG: get gave up after
# Seconds: 15
. "$KNOWN/lib/lib.sh"
cluster 3
if control; then stop w0 && stop w1; else kill -STOP "${PID[w0]}" "${PID[w1]}"; fi
began=$SECONDS
lockledger get a && broken "get has succeeded"
((SECONDS - began < 7)) || wrong "get gave up after $((SECONDS - began)) s"
right "get gave up after $((SECONDS - began)) s"
