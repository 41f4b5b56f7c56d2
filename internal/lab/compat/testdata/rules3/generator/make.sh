#!/usr/bin/env bash
# Makes the files of this fixture, with the code of 3ce2d3ab, in the new directory $1. It is kept to show how they were made:
# keys and clocks differ from run to run, and the released files are never replaced.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
earlier=$here/../../rules2/generator
mkdir "$1"
out=$(cd "$1" && pwd) work=$(mktemp -d)
cd "$work"
mkdir released recording raw clusters
for tree in released recording; do git -C "$(git -C "$here" rev-parse --show-toplevel)" archive 3ce2d3ab | tar -x -C $tree; done

# Only the tests of the released tree are changed. Its load is taught to follow a node's hand-overs.
cd "$work/released/internal/lab/compat"
for file in "$earlier/ledgerlog_make_test.go.txt" "$here/rules3_make_test.go.txt"; do cp "$file" "$(basename "$file" .txt)"; done
sed -i 's|core/coordinator"|core/members"|; /core\/witness"/d
	s/must(coordinator.Load(cfg))/must(members.Load(members.Config{Config: cfg})).Coordinator()/
	s/must(witness.Load(cfg, true))/must(members.Load(members.Config{Config: cfg, Vouched: true})).Witness()/' compat_test.go
go test -c -o "$work/make" .
go test -c -cover -coverpkg ../../core/ledger,../../protocol/lock,../../protocol/job -o "$work/cover" .
TO=$work/clusters "$work/make" -test.run TestMakeClusters
tar -c --sort=name --owner=0 --group=0 --exclude=pid --exclude=log --exclude='*.log' -C "$work/clusters" . | zstd -19 --long=25 >"$out/clusters.tar.zst"
cd "$work/released/docs/vectors"
zip -9 "$out/vectors.zip" ./*.json

# The released tests and the simulator play their logs into a ledger that writes them down.
cd "$work/recording"
sed 's/if r.batches < 8 {/if r.batches < 8 || len(run.body.ViewChanges) > 0 {/; s/json.Marshal(l.file)/json.Marshal(l.line.Newest())/' \
	"$earlier/recorder.go.txt" >internal/core/ledger/recorder.go
sed -i 's/\brecorder\b/taping/g; s/\brecorded\b/taped/g' internal/core/ledger/recorder.go
sed -i 's/^\tshard uint16$/&\n\ttaping taping/' internal/core/ledger/ledger.go
sed -i 's/^\tr := &Run{l: l/\tl.recordStart()\n&/; s/^\tr.l.settle(r.settled)$/&\n\tr.l.recordEnd(r)/' internal/core/ledger/run.go
export RECORD_TO=$work/raw
# Tests that count allocations or memory fail beside the recorder.
go test ./internal/core/ledger || true
for name in {Limits,Allowances}ActAlikeAfterUndoAndAfterLoading; do RECORD_AS=$name go test ./internal/core/ledger -run "$name"; done
go test ./internal/lab/sim/scenarios || true
for first in 1 1000000000 62500000 31250000 7812500 1125000000; do go test ./internal/lab/sim -run 'TestRandomRuns$' -seeds 3 -first $first; done
cd "$work/released/internal/lab/compat"
python3 "$earlier/choose.py.txt" "$work/raw" "$work" "$out/ledgers.zip"
rm -rf "$work"
