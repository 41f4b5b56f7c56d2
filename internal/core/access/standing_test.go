package access

import (
	"reflect"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// newestRights has key 1 revoked.
type newestRights map[sig.PublicKey]cluster.Rights

func (newestRights) Revoked(key sig.PublicKey) bool { return key[0] == 1 }

func (n newestRights) Rights(key sig.PublicKey, r cluster.Rights) cluster.Rights {
	return r.Within(n[key])
}

func TestCurtailmentsShowOnlyWhatTheAskerMaySee(t *testing.T) {
	writing := func(serial uint64, prefixes ...string) cluster.Rights {
		r, err := cluster.NewRights(nil, prefixes, 0)
		if err != nil {
			t.Fatal(err)
		}
		return r.WithSerial(cluster.Serial{Issued: serial, Chosen: serial})
	}
	keys := newestRights{{2}: writing(2, "a/1/", "secret/"), {3}: writing(2, "secret/"), {4}: writing(1, "a/")}
	question := AskAbout([]Certified{
		{sig.PublicKey{0}, cluster.Worker, cluster.Rights{}},
		{sig.PublicKey{1}, cluster.Worker, cluster.Rights{}},
		{sig.PublicKey{2}, cluster.Worker, cluster.Rights{}},
		{sig.PublicKey{3}, cluster.Worker, writing(1, "a/")},
		{sig.PublicKey{4}, cluster.Worker, writing(1, "a/")},
		{sig.PublicKey{2}, cluster.Worker, writing(1, "guess/")},
		{sig.PublicKey{2}, cluster.Worker, writing(1, "secret/")},
	})
	got, err := Curtailments(keys, writing(1, "a/"), question)
	if err != nil || len(got) != 3 || !reflect.DeepEqual(got[0], Curtailment{N: 1, Revoked: true}) ||
		!reflect.DeepEqual(got[1].Write, []string{"a/1/"}) || !reflect.DeepEqual(got[2], Curtailment{N: 3, Nothing: true}) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, bad := range [][]byte{question[:len(question)-1], AskAbout(make([]Certified, MaxKeys+1))} {
		if _, err := Curtailments(keys, cluster.Rights{}, bad); err == nil {
			t.Errorf("a question of %d bytes is answered", len(bad))
		}
	}
}
