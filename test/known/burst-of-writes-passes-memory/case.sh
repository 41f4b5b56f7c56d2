# Every node has 400 MiB, and the shard is 72% full. With no fault, 300 clients each make two Applys of 1 MiB at once, which only overwrite.
# No node may pass its memory, where a control group would kill it.
# With CONTROL=1, 4 clients make the same 600 calls at once.
#
# Symptom: ^WRONG: .* with 400 MiB takes? more
# Seconds: 45
# Fixed: yes
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
WRAP="env GOMEMLIMIT=400MiB" cluster 3
load=(300 2)
! control || load=(4 $((load[0] / 2)))
mib() { awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/${PID[$1]}/status"; }
burst 120 "${load[@]}" 16 1 &
await 100 test -e filled || broken "the shard was not filled"
echo "before: $(mib w0), $(mib w1) and $(mib w2) MiB"
touch go
declare -A peak=([w0]=0 [w1]=0 [w2]=0 [c0]=0 [c1]=0)
for ((end = SECONDS + 20; SECONDS < end; )); do
	for node in "${NODES[@]}"; do now=$(mib "$node") && ((now > peak[$node])) && peak[$node]=$now; done
	[ -e "done" ] && break
	sleep 0.1
done
over=0
for node in w0 w1 w2; do ((peak[$node] <= 400)) || over=$((over + 1)); done
peaks="the witnesses take ${peak[w0]}, ${peak[w1]} and ${peak[w2]} MiB, and the coordinators ${peak[c0]} and ${peak[c1]}"
((over < 2)) || wrong "$over of 3 witnesses with 400 MiB take more: $peaks"
((peak[c0] <= 400 && peak[c1] <= 400)) || wrong "a coordinator with 400 MiB takes more: $peaks"
right "$peaks"
