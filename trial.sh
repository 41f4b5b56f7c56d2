n=$(( $(cat ../n 2>/dev/null || echo 0)+1 )); echo $n >../n
st() { awk '/^cpu /{print $9}' /proc/stat; }; s0=$(st); t0=$SECONDS
jq ".seed=$RANDOM|.records=1000000|.phases=[{seconds:6,grants_per_s:120000},{seconds:6,grants_per_s:400000}]" workloads/harborline.json >w.json
b() { ./ll bench --workload w.json --drain 5s "$@" 2>err | grep -E 'transfer to ack|lateness|µs of|collections' | tr -s ' ' | cut -c1-130; }
d() { ./ll drill faults --seconds 1 --records 5000 --scenario $1 2>&1 | grep -E '^(capacity|TICKS|T )' | sed 's/^T //'; }
case $n in
1) b --processes 16 --cpuprofile p; go tool pprof -top -cum ll p 2>/dev/null | awk 'NR>6{n=$6; sub(/.*\//,"",n); sub(/runtime\./,"",n); gsub(/[()*]/,"",n); printf "%d %s,", $5, n}' | cut -c1-1300;;
2) CHILD_ENV=GOGC=off b --processes 16;;
3) CHILD_ENV=GODEBUG=gctrace=1 b --processes 16; grep '^gc ' err | tail -200 | head -6;;
4) d overload-patient;;
5) d overload;;
6) d overload-patient;;
esac
echo; echo "run $n steal $(( ($(st)-s0)/(SECONDS-t0) ))%"
