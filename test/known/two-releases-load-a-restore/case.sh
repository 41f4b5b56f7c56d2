# A backup of 0.4.0 is restored. One site loads it with 0.4.0, and is upgraded before it starts. The others load it with this release. In the control all do.
# It builds 0.4.0 from the repository's history.
#
# Symptom: ^WRONG: every site loaded the backup, and the first write
# Seconds: 60
. "$KNOWN/lib/lib.sh"
mkdir source old
git -C "$CHECKOUT" archive 3ce2d3ab | tar -x -C source || broken "the history lacks 0.4.0"
go build -C source -o "$PWD/old/lockledger" ./cmd/lockledger || broken "0.4.0 does not build"
earlier() { PATH=$PWD/old:$PATH "$@"; }
export LOCKLEDGER_PROFILE=$PWD/worker
earlier cluster 3
earlier lockledger put a 1 || broken put
earlier lockledger backup backup >/dev/null || broken backup

nonces=()
for w in w0 w1 w2; do nonces+=(--nonce "$w,$(lockledger nonce --dir $w | grep -oE -m 1 '[0-9a-f]{32,}')"); done
lockledger restore backup --owner owner --out restored "${nonces[@]}" >/dev/null || broken "restore --out"
lockledger enrol --owner owner --role worker --key "$(key worker)" --out restored/worker >/dev/null || broken enrol
cp restored/worker/* worker/
for node in "${NODES[@]}"; do
	stop "$node"
	rm -r "$node/data"
	cp "restored/$node"/* "$node/"
done
if control; then
	lockledger restore backup --dir w0 >/dev/null || broken "restore --dir"
else
	earlier lockledger restore backup --dir w0 >/dev/null || right "0.4.0 refuses to load it"
fi
for w in w1 w2; do lockledger restore backup --dir $w >/dev/null || broken "restore --dir"; done
for node in "${NODES[@]}"; do start "$node"; done
await 20 serving || broken "the restored cluster does not serve"
lockledger put a 2 --timeout 10s
sleep 2
grep -h -m 1 'kind=finding' w?.log && wrong "every site loaded the backup, and the first write left a finding against an honest leader"
right "all sites have the same state"
