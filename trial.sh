n=$(( $(cat ../n 2>/dev/null || echo 0)+1 )); echo $n >../n
st() { awk '/^cpu /{print $9}' /proc/stat; }; s0=$(st); t0=$SECONDS
jq ".seed=$RANDOM|.records=500000|.phases=[{seconds:5,grants_per_s:120000},{seconds:5,grants_per_s:400000}]" workloads/harborline.json >w.json
b() { ./ll bench --workload w.json --drain 5s "$@" 2>err | grep -E 'transfer to ack|lateness|µs of|collections' | tr -s ' ' | cut -c1-130; }
d() { echo "== $1 $2"; V=$1 CAP=$(cat ../cap 2>/dev/null) timeout 60 ./ll drill faults --seconds 1 --records 5000 --scenario overload$2 >out 2>&1; grep -E '^(TICKS|T )' out | sed 's/^T //' | cut -c1-110; [ -f ../cap ] || awk '/^TICKS cap/{print ($3>$4?$3:$4)}' out >../cap; }
case $n in
1) d - -patient; d p -patient; d up -patient;;
2) d 1p -patient; d 1cp -patient; d 1cFp -patient;;
3) d 1 -patient; d 1c -patient; d uc -patient;;
4) d p; d 1p; d 1cp;;
5) b --processes 16; CHILD_ENV=GOGC=off b --processes 16;;
6) CHILD_ENV=GODEBUG=gctrace=1 b --processes 16; grep '^gc ' err | tail -100 | head -4 | cut -c1-130; d uap -patient;;
esac
echo "run $n steal $(( ($(st)-s0)/(SECONDS-t0) ))%"
