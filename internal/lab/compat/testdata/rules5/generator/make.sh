#!/usr/bin/env bash
# Makes the files of this fixture, with the code of 421be723, in the new directory $1. It is kept to show how they were made:
# keys and clocks differ from run to run, and the released files are never replaced. It builds on the generator of rules 4.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
four=$here/../../rules4/generator
mkdir "$1"
out=$(cd "$1" && pwd) work=$(mktemp -d)
cd "$work"
mkdir -p released recording raw logs clusters
for tree in released recording; do git -C "$(git -C "$here" rev-parse --show-toplevel)" archive 421be723 | tar -x -C $tree; done

# The clusters also get the jobs of rules 5, a book, and a state that is large enough for supplements.
# The claim is made last, from the archive alone, as the test makes it again.
cd "$work/released/internal/lab/compat"
for file in "$four"/*_make_test.go.txt "$here"/*_make_test.go.txt; do cp "$file" "$(basename "$file" .txt)"; done
sed -i -e 's|^\t\trunJobs(ctx, c, prefix)$|&\n\t\tnewJobs(t, c, prefix)|' \
	-e 's|--dir archive"|--dir archive --book"|' \
	-e 's|lines := \[\]string{|&"verify fees.statement", "verify netting.job", |' \
	-e 's|^\tcheck(os.WriteFile("cursor".*|&\n\trun("statement {last-8452112}/changed/fees --archive archive --out fees.statement")\n\trun("job {changed}/netting --archive archive --out netting.job")|' \
	-e '/^\trun("claim /{h;d}; /^\t.. What this program makes/{x;G}' \
	clusters_make_test.go
go test -c -o "$work/make" .
go test -c -cover -coverpkg ../../core/ledger,../../protocol/lock,../../protocol/job -o "$work/cover" .
TO=$work/clusters "$work/make" -test.run TestMakeClusters
tar -c --sort=name --owner=0 --group=0 --exclude=pid --exclude=log --exclude='*.log' -C "$work/clusters" . | zstd -19 --long=25 >"$out/clusters.tar.zst"
cd "$work/released/docs/vectors"
zip -9 "$out/vectors.zip" ./*.json

# The released tests of the ledger, and simulated runs with posts, play their logs into a ledger that writes them down.
cd "$work/recording"
cp "$four/recorder.go.txt" internal/core/ledger/recorder.go
sed -i 's/^\tshard uint16$/&\n\ttaping taping/' internal/core/ledger/ledger.go
sed -i 's/^\tr := &Run{l: l/\tl.recordStart()\n&/; s/^\tr.l.settle(r.settled)$/&\n\tr.l.recordEnd(r)/' internal/core/ledger/run.go
export RECORD_TO=$work/raw
go test -c -o "$work/test" ./internal/core/ledger
# Those that count memory fail beside the recorder, and long ones are cut off.
"$work/test" -test.list '^Test' | (cd internal/core/ledger && xargs -P 4 -I {} env RECORD_AS={} timeout 8 "$work/test" -test.run '^{}$') || true
for seed in 2000000001 2000000002 2000000003 2000000004; do RECORD_AS=Seed$seed go test ./internal/lab/sim -run 'TestRandomRuns$' -seed $seed; done

cd "$work"
FROM=$work/raw TO=$work/logs ./make -test.run TestMakeLedgerLogs
find logs -size +12M -delete
MOST=400000 CHEAP=25000 python3 "$four/choose.py.txt" "$work" logs "$out/ledgers.tar.zst"
