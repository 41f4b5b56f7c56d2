package bench

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const plain = `{"records": 100, "workers": 4,
"mix": {"read": 1},
"phases": [{"seconds": 1, "grants_per_s": 10}]}`

func TestShippedWorkloadsParse(t *testing.T) {
	paths := must(filepath.Glob("../../../workloads/*.json"))
	if len(paths) == 0 {
		t.Fatal("no workloads")
	}
	for _, path := range paths {
		if w, err := ReadWorkload(path); err != nil || w.Name+".json" != filepath.Base(path) {
			t.Errorf("%s is named %q: %v", path, w.Name, err)
		}
	}
}

func TestWorkloadFromAWindowsEditor(t *testing.T) {
	w, err := ParseWorkload([]byte("\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n")))
	if err != nil || w.Records != 100 {
		t.Fatal(w, err)
	}
}

func TestBadWorkloadsSayWhatIsWrong(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"workers"`, `"wrokers"`, `unknown field "wrokers"`},
		{`"seconds"`, `"secs"`, `unknown field "secs"`},
		{`"read": 1`, `"read": "all"`, `line 2: mix.read cannot take the string`},
		{`"read": 1`, `"read": 0.5`, `add up to 0.5`},
		{`"read": 1}`, `"read": 1},`, `line 2 is not JSON`},
		{`, "grants_per_s": 10`, ``, `phase 1 has no grants_per_s`},
		{`"grants_per_s": 10`, `"grants_per_s": -1`, `phase 1: grants_per_s is -1`},
		{`"records": 100`, `"records": 0`, `records is 0`},
		{`"workers": 4`, `"workers": 4, "clients": 5`, `clients is 5`},
		{`"workers": 4`, `"workers": 4, "redeliver": 0.1`, `redeliver needs`},
		{`"workers": 4`, `"workers": 4, "value_bytes": 65536, "records_per_job": {"transfer": 20}`, `must be from 2 to 15`},
		{`"workers": 4`, `"workers": 4, "calls": "Apply"`, `must be "held", "apply" or "update"`},
		{`"workers": 4`, `"workers": 4, "calls": "apply", "hold_ms": 1`, `hold_ms needs`},
		{`"workers": 4`, `"workers": 4, "fee_accounts": -1`, `fee_accounts is -1`},
		{`"workers": 4`, `"workers": 4, "keys": {"hot_records": 101}`, `keys.hot_records is 101`},
		{`"workers": 4`, `"workers": 4, "keys": {"hot_share": 0.5}`, `keys.hot_share needs`},
		{`}]}`, `}]} {}`, `not JSON`},
		{plain, ``, `not JSON`},
		{plain, `[]`, `must be a JSON object`},
	} {
		_, err := ParseWorkload([]byte(strings.Replace(plain, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: want %q, got %v", c.new, c.want, err)
		}
	}
}

func TestPartText(t *testing.T) {
	var p Part
	if err := p.UnmarshalText([]byte("2/4")); err != nil || string(must(p.MarshalText())) != "2/4" || p.share(6) != 2 || p.rank(1) != 5 {
		t.Fatal(p, err)
	}
	for _, bad := range []string{"", "2", "0/4", "5/4", "1/4/2", "1/100000"} {
		if p.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func FuzzParseWorkload(f *testing.F) {
	f.Add([]byte(plain))
	f.Fuzz(func(t *testing.T, text []byte) {
		w, err := ParseWorkload(text)
		if err != nil {
			return
		}
		if again, err := ParseWorkload(must(json.Marshal(w))); err != nil || !reflect.DeepEqual(w, again) {
			t.Fatalf("%+v came back as %+v: %v", w, again, err)
		}
	})
}
