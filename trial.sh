n=$(( $(cat ../n 2>/dev/null || echo 0)+1 )); echo $n >../n
st() { awk '/^cpu /{print $9}' /proc/stat; }; s0=$(st); t0=$SECONDS
jq ".seed=$RANDOM|.records=500000|.phases=[{seconds:5,grants_per_s:120000},{seconds:4,grants_per_s:330000}]" workloads/harborline.json >w.json
b() { ./ll bench --workload w.json --drain 3s "$@" 2>err | grep -E 'transfer to ack|µs of' | tr -s ' ' | cut -c1-130; }
d() { echo "== $1 $2 $3"; V=$1 CAP=$(cat ../cap 2>/dev/null) timeout 60 ./ll drill faults --seconds 1 --records 5000 --scenario overload$2 $3 >out 2>&1; grep -E "^(TICKS|T ${S-X})" out | sed 's/^T //' | cut -c1-110; [ -f ../cap ] || awk '/^TICKS cap/{print ($3>$4?$3:$4)}' out >../cap; }
top() { go tool pprof -top $2 ll $1 2>/dev/null | awk 'NR>6{n=$6; sub(/.*\//,"",n); sub(/runtime\./,"",n); gsub(/[()*]/,"",n); printf "%d %s,", $5, n}' | cut -c1-$3; }
case $n in
1) S= d - -patient; S= d e -patient; d q -patient;;
2) PROF=1 d - -patient; top cpu.prof -cum 1300; top mutex.prof -cum 400;;
3) S= d eb -patient; S= d ebh -patient; d eh -patient;;
4) S= d - -patient --round-trip=0; d p -patient; d ep -patient; d -; d e;;
5) d p; d eb -patient; d ebhq -patient;;
6) b --processes 16; CHILD_ENV=GOGC=off b --processes 16;;
esac
echo "run $n steal $(( ($(st)-s0)/(SECONDS-t0) ))%"
