package cli

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestVerifyGivesNoVerdictUnderUnknownRules(t *testing.T) {
	before := cluster.Generate(1, 3, 1, 1)
	raised := before.Change(func(f *cluster.File) { f.Rules = wire.Rules + 1 })
	leader, later := before.Coordinator(0).Key, cluster.FirstEpoch(raised.File.Set())+1
	// lie has no part, and its header pleads the later rules.
	lie := func(e wire.Epoch) []byte {
		d := &evidence.BadDelivery{Delivery: wire.Delivery{Header: wire.Header{Rules: wire.Rules + 1, Epoch: e, Leader: leader.Public()}}}
		wire.SignDeliveries(before.File.ID, leader, []*wire.Delivery{&d.Delivery})
		return evidence.Encode(before.File, d)
	}
	forged := lie(1)
	forged[len(forged)-1] ^= 1
	oldFile, err1 := before.File.Marshal()
	newFile, err2 := raised.File.Marshal()
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	for name, content := range map[string][]byte{
		"before": oldFile, "raised": newFile, "format": []byte(`{"format": 999}`),
		"early": lie(1), "late": lie(later), "forged": forged, "longer": append(lie(later), 0), "novel": []byte("lockledger/9/novel\n"),
		"exhibit": codec.Append(nil, &exhibit.Exhibit{Cluster: before.File.ID, Job: []byte("\x00job"), Parts: []exhibit.Part{{Headers: []wire.Header{{Epoch: later}}}}}),
	} {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	wasOut, wasErr := stdout, stderr
	stdout, stderr = &checkedWriter{to: &out}, &checkedWriter{to: io.Discard}
	defer func() { stdout, stderr = wasOut, wasErr }()
	run := func(json bool, args string) exitStatus {
		out.Reset()
		words := strings.Fields(args)
		err := (&verifyCommand{JSONFlag{json}, words[0], words[1:]}).Run(t.Context())
		if status, told := errors.AsType[exitStatus](err); told || err == nil {
			return status
		}
		return exitFailure
	}
	for args, want := range map[string]exitStatus{
		"before early": 0, "raised early": 0, "raised forged": 1, "before late": 1, "before longer": 1, "before novel": 1,
		"raised late": 3, "raised longer": 3, "raised novel": 3, "raised exhibit": 3, "format early": 3,
		"raised late early": 3, "raised late forged": 1, "raised forged late": 1,
	} {
		got := run(false, args)
		if says := strings.Contains(out.String(), "neither convicts nor acquits"); got != want || len(strings.Fields(args)) == 2 && says != (want == 3) {
			t.Errorf("%s gives %d, want %d: %s", args, got, want, &out)
		}
	}
	if got := run(true, "raised late"); got != exitCannotJudge || !strings.Contains(out.String(), `"cannot_judge"`) || strings.Contains(out.String(), `"valid"`) {
		t.Errorf("the JSON is %s", &out)
	}
}
