# Nodes have 128 MiB. A worker opens clients until a node has no memory for more, and then writes records until the shard is full.
# The witnesses pass their memory. With CONTROL=1 it closes each client but the first.
#
# Symptom: ^WRONG: .* takes
# Seconds: 60
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
WRAP="env GOMEMLIMIT=128MiB" cluster 3
"$CASE" &
await 90 test -e full || broken "the shard did not fill"
most=$(for node in w0 w1 w2; do awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/${PID[$node]}/status"; done | sort -n | tail -n 1)
((most <= 128)) || wrong "a witness with 128 MiB takes $most MiB"
right "a witness takes at most $most MiB"
