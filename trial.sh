# Helpers for timing a trial build.
steal() { awk '/^cpu /{print $9}' /proc/stat; }
w() { jq ".seed=$RANDOM|.records=${RECORDS:-1000000}|.keys.zipf=0.56|.clients=$1|.phases=[$2[]|{seconds:${SECS:-3},grants_per_s:.}]" workloads/harborline.json >w.json; }
b() {
	s=$(steal) t=$SECONDS
	${LL:-./ll} bench --workload w.json --drain 5s "$@" >out 2>err
	echo "== $(jq .clients w.json) $* steal $((($(steal) - s) / (SECONDS - t)))%"
	awk '/^phase/{sub(/.*achieved /,""); printf "%s:", $1} /transfer to ack/{printf " %s %s %s", $5, $6, $7} /µs of CPU/{gsub(/[,;)]/,""); print " cpu", $7, $14, $21} /^summary peak/ && !/violations=0 errors=0 unserved=0/' out
	grep ^stages err | tail -n +${SKIP:-1} | cut -c8-
}
prof() { go tool pprof -top -cum ll p.prof 2>/dev/null | awk '$6~/runtime.schedule$|selectgo|chansend$|verify.Certified|verify.delivery|Frame..Sign|link..flush|link..gather|worker..serve|Session..Step$|Session..accept$|gcBgMarkWorker$|gcAssistAlloc$|run..dispatch|newstack|sysmon$|runtime.futex$/{sub(/.*[.]/,"",$6); printf "%s %d ", $6, $5}'; echo; }
turn() { n=$(($(cat ../n 2>/dev/null || echo 0) + 1)); echo $n >../n; }
v() { # clients, rate, seconds, variants, flags
	w $1 [$2,$2]; jq ".phases[0].seconds=2|.phases[1].seconds=$3" w.json >w2.json; mv w2.json w.json
	export TRIAL="$4" TRIAL_STAGES=1; shift 4; b "$@"; unset TRIAL TRIAL_STAGES
}
surges() { TRIAL_SURGES="$1" timeout 100 ${LL:-./ll} drill faults --seconds 1 --records ${2:-5000} --scenario overload 2>&1 | grep ^tick | cut -c6-; }
calls() { # Get, Apply and Update, flat out
	for c in '.calls="apply"|.mix={read:1,transfer:0}' '.calls="apply"|.mix={read:0,transfer:1}' '.calls="update"'; do
		SECS=2 w 16 [${WARM:-120000},0]; jq "$c|.phases[1].seconds=3" w.json >w2.json; mv w2.json w.json; b | tr '\n' ' '; echo
	done
}
drill() { ${LL:-./ll} drill faults --seconds 1 --records 5000 --scenario $1 2>&1 | egrep '^tick|^capacity|lost|MISSED o' | cut -c1-120; }
