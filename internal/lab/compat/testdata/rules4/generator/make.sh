#!/usr/bin/env bash
# Makes the files of this fixture, with the code of 7f80ba02, in the new directory $1. It is kept to show how they were made:
# keys and clocks differ from run to run, and the released files are never replaced.
# Its steps were run one by one. The first file of logs was made before the limit on the size of states.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
mkdir "$1"
out=$(cd "$1" && pwd) work=$(mktemp -d)
cd "$work"
mkdir -p released recording raw/{ledger,sim,more} logs more first chosen clusters
for tree in released recording; do git -C "$(git -C "$here" rev-parse --show-toplevel)" archive 7f80ba02 | tar -x -C $tree; done

# Only the tests of the released tree are changed. They learn to replay logs that have undone batches.
cd "$work/released/internal/lab/compat"
git -C "$here" show 61d80478:internal/lab/compat/ledgerlog_test.go >ledgerlog_test.go
for file in rules2_cluster_test.go rules4_test.go; do git -C "$here" show "61d80478:internal/lab/compat/$file" >$file; done
for file in "$here"/*_make_test.go.txt; do cp "$file" "$(basename "$file" .txt)"; done
go test -c -o "$work/make" .
go test -c -cover -coverpkg ../../core/ledger,../../protocol/lock,../../protocol/job -o "$work/cover" .
TO=$work/clusters "$work/make" -test.run TestMakeClusters
tar -c --sort=name --owner=0 --group=0 --exclude=pid --exclude=log --exclude='*.log' -C "$work/clusters" . | zstd -19 --long=25 >"$out/clusters.tar.zst"
cd "$work/released/docs/vectors"
zip -9 "$out/vectors.zip" ./*.json

# The released tests and the simulator play their logs into a ledger that writes them down.
cd "$work/recording"
cp "$here/recorder.go.txt" internal/core/ledger/recorder.go
sed -i 's/^\tshard uint16$/&\n\ttaping taping/' internal/core/ledger/ledger.go
sed -i 's/^\tr := &Run{l: l/\tl.recordStart()\n&/; s/^\tr.l.settle(r.settled)$/&\n\tr.l.recordEnd(r)/' internal/core/ledger/run.go
# record PACKAGE PREFIX SECONDS plays each test alone. Those that count memory fail beside the recorder, and long ones are cut off.
record() {
	go test -c -o "$work/test" "$1"
	for name in $("$work/test" -test.list '^Test'); do
		(cd "$1" && RECORD_AS=$2${name#Test} timeout "$3" "$work/test" -test.run "^$name\$") || true
	done
}
RECORD_TO=$work/raw/ledger record ./internal/core/ledger "" 25
export RECORD_TO=$work/raw/sim
record ./internal/lab/sim/scenarios Sim 3
for kind in 0 3906250 7812500 31250000 62500000 125000000 250000000 1000000000 1003906250 1007812500 1062500000 1125000000 1128906250 1250000000; do
	for seed in $((kind + 1)) $((kind + 2)); do RECORD_AS=Seed$seed go test ./internal/lab/sim -run 'TestRandomRuns$' -seed $seed; done
done
cp "$here/more_test.go.txt" internal/core/ledger/more_test.go
RECORD_TO=$work/raw/more go test ./internal/core/ledger -run TestMore

cd "$work"
logs() { FROM=$work/raw/$1 TO=$work/$2 ./make -test.run TestMakeLedgerLogs; }
logs ledger logs
logs more more
cp logs/ARefusedTransferGetsRoomBeforeLaterOnes-1 more
find logs -size +12M -delete
find more -size +24M -delete
MOST=500000 CHEAP=40000 python3 "$here/choose.py.txt" "$work" logs "$out/ledgers.tar.zst"
tar -xf "$out/ledgers.tar.zst" -C first
cp first/* more/* chosen
logs sim logs
MOST=300000 CHEAP=0 python3 "$here/choose.py.txt" "$work" logs sim.tar.zst chosen
tar -xf sim.tar.zst -C chosen

# A log is added if it notices a change to the ledger that the others miss.
cp -r released mutated
cp "$here/mutate.go.txt" mutate.go
cp "$here/mutant_test.go.txt" mutated/internal/lab/compat/mutant_test.go
go run mutate.go mutated/internal/core/ledger >mutants
go test -C mutated -c -o "$work/mutant" ./internal/lab/compat
python3 "$here/kill.py.txt" "$work" chosen logs
for log in first/*; do rm "chosen/${log#first/}"; done
(cd chosen && tar -c --owner=0 --group=0 -- *) | zstd -19 --long=25 >"$out/ledgers-more.tar.zst"
rm -rf "$work"
