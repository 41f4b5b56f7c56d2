#!/usr/bin/env bash
# Makes the files of this fixture, with the code of 0c0e2aae, in the new directory $1. It is kept to show how they were made:
# keys and clocks differ from run to run, and the released files are never replaced.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
mkdir "$1"
out=$(cd "$1" && pwd) work=$(mktemp -d)
cd "$work"
mkdir released recording raw more clusters
for tree in released recording; do git -C "$(git -C "$here" rev-parse --show-toplevel)" archive 0c0e2aae | tar -x -C $tree; done

# The released tests and the simulator play their logs into a ledger that writes them down.
cd "$work/recording"
cp "$here/recorder.go.txt" internal/core/ledger/recorder.go
sed -i 's/^\tfile  \*cluster.File$/\trecorder recorder\n&/' internal/core/ledger/ledger.go
sed -i 's/^\tr := &Run{Frames: l.Admit/\tl.recordStart()\n&/; s/^\tr.l.settle(r.settled)$/&\n\tr.l.recordEnd(r)/' internal/core/ledger/run.go
export RECORD_TO=$work/raw
go test ./internal/core/ledger
for name in {Limits,Allowances}ActAlikeAfterUndoAndAfterLoading; do RECORD_AS=$name go test ./internal/core/ledger -run "$name" -seeds 4; done
go test ./internal/lab/sim -run 'Transfer|Pin|Commit|Barred'
go test ./internal/lab/sim -run 'TestRandomRuns$' -seeds 8 -first 1000000000
for first in 1 125000000 250000000 1125000000 1250000000; do go test ./internal/lab/sim -run 'TestRandomRuns$' -seeds 4 -first $first; done
cp "$here/more.go.txt" internal/core/ledger/more_test.go
RECORD_TO=$work/more go test ./internal/core/ledger -run 'TestMore|TestAnExpiryEndsOnly|TestOneReleaseFrees'

# The rest runs on the released code, unchanged.
cd "$work/released/internal/lab/compat"
for file in "$here"/*_test.go.txt; do cp "$file" "$(basename "$file" .txt)"; done
go test -c -o "$work/make" .
go test -c -cover -coverpkg ../../core/ledger,../../protocol/lock,../../protocol/job -o "$work/cover" .
python3 "$here/choose.py.txt" "$work/raw" "$work" "$out/ledgers.zip"
python3 "$here/choose_more.py.txt" "$work/more" "$work" "$out/ledgers.zip" "$out/ledgers-more.zip"
LAPSE=112s TO=$work/clusters.zip "$work/make" -test.run TestMakeClusters
unzip -q "$work/clusters.zip" -x '*/pid' -d "$work/clusters"
tar -c --sort=name --owner=0 --group=0 -C "$work/clusters" . | zstd -19 --long=25 >"$out/clusters.tar.zst"
cd "$work/released/docs/vectors"
zip -9 "$out/vectors.zip" ./*.json
rm -rf "$work"
