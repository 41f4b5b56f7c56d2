package agent_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// post sends any bytes as a call, and returns the reply's headers and trailers, and its body.
func (c *caller) post(method, kind string, body []byte) (http.Header, string) {
	client := unixClient(c.socket, kind == "application/grpc")
	defer client.CloseIdleConnections()
	response, err := client.Post("http://agent/lockledger.v1.Agent/"+method, kind, bytes.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	reply := must(io.ReadAll(response.Body))
	maps.Copy(response.Header, response.Trailer)
	return response.Header, string(reply)
}

func (c *caller) read(name string) *agentpb.Record {
	return must(c.Get(c.t.Context(), &agentpb.GetRequest{Names: []string{name}, Text: true})).Records[name]
}

func testNoConditionIsPassedOverInJSON(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	must(a.Apply(t.Context(), &agentpb.ApplyRequest{Changes: []*agentpb.Change{add("json", 5)}}))
	const debit, invalid, unmet = `Apply {"changes": [{"name": "json", "add": -6, `, "invalid_argument", "failed_precondition"
	for call, want := range map[string]string{
		debit + `"atLeast": 0}]}`:                             unmet,
		debit + `"atLeast": "0"}]}`:                           unmet,
		debit + `"ifVersion": 0}]}`:                           unmet,
		debit + `"ifExists": false}]}`:                        invalid,
		debit + `"ifExists": 0}]}`:                            invalid,
		debit + `"ifExists": null}]}`:                         invalid,
		debit + `"if_exists": null}]}`:                        invalid,
		debit + `"atLeast": null}]}`:                          invalid,
		debit + `"\u0061tLeast": null}]}`:                     invalid,
		debit + `"ifVersion": null}]}`:                        invalid,
		debit + `"atLeast": ""}]}`:                            invalid,
		debit + `"atLeast": false}]}`:                         invalid,
		debit + `"atLeast": "-010"}]}`:                        invalid,
		debit + `"atLeast": -1.5}]}`:                          invalid,
		debit + `"ifVersion": []}]}`:                          invalid,
		debit + `"atleast": 0}]}`:                             invalid,
		debit + `"atLeast": 0, "atLeast": -9}]}`:              invalid,
		debit + `"atLeast": 0, "at_least": -9}]}`:             invalid,
		debit + `"delete": false}]}`:                          invalid,
		debit + `"text": ""}]}`:                               invalid,
		debit + `"atLeast": -9}], "atLeast": 0}`:              invalid,
		debit + `"atLeast": -9}], "once": ""}`:                invalid,
		debit + `"atLeast": -9}], "once": false}`:             invalid,
		debit + `"atLeast": -9}], "once": "a", "once": null}`: invalid,
		debit + `"atLeast": -9}]} {"once": "a"}`:              invalid,

		`Apply {"changes": [{"name": "json", "add": null}]}`: invalid,
		`Apply {"changes": [{"name": "", "add": 1}]}`:        invalid,
		`Apply {"changes": [], "once": "a"}`:                 invalid,
		`Apply null`:                                         invalid,
		`Apply `:                                             invalid,
		`Acquire {"exclusive": [], "shared": null}`:          invalid,
		`Acquire {"exclusive": [""]}`:                        invalid,
		`Get {"names": []}`:                                  invalid,
	} {
		method, body, _ := strings.Cut(call, " ")
		marks, reply := a.post(method, "application/json", []byte(body))
		if !strings.Contains(reply, fmt.Sprintf(`"code":%q`, want)) || marks.Get("lockledger-written") != "no" {
			t.Errorf("%s gave %s with %v, not %s", call, reply, marks, want)
		}
	}
	if r := a.read("json"); r.Version != 1 {
		t.Errorf("a refused call has written %v", r)
	}
	// A null id is no id, and an empty value is a value.
	a.post("Apply", "application/json", []byte(`{"changes": [{"name": "json", "bytes": "", "ifExists": true}], "once": null}`))
	if r := a.read("json"); r.Version != 2 || r.Value == nil || r.GetText() != "" {
		t.Errorf("an empty value was saved as %v", r)
	}
}

func testNoConditionIsPassedOverInGRPC(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	number := func(field protowire.Number, n uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), n)
	}
	text := func(field protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), slices.Concat(parts...))
	}
	const changes, once, deletes, atLeast, ifVersion, ifExists = 1, 2, 5, 6, 7, 8
	credit := must(proto.Marshal(add("grpc", 1)))
	for name, request := range map[string][]byte{
		"false":                   text(changes, credit, number(ifExists, 0)),
		"an unknown field":        slices.Concat(text(changes, credit), number(99, 1)),
		"an unknown condition":    text(changes, credit, number(99, 1)),
		"a field of another type": text(changes, credit, text(atLeast, []byte("5"))),
		"two versions":            text(changes, credit, number(ifVersion, 7), number(ifVersion, 0)),
		"two actions":             text(changes, credit, number(deletes, 1)),
		"two ids":                 slices.Concat(text(changes, credit), text(once, []byte("a")), text(once, []byte("b"))),
		"an empty id":             slices.Concat(text(changes, credit), text(once)),
		"half a field":            text(changes, credit)[:5],
		"nothing":                 nil,
	} {
		marks, _ := a.post("Apply", "application/grpc", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...))
		if marks.Get("grpc-status") != fmt.Sprint(int(connect.CodeInvalidArgument)) || marks.Get("lockledger-written") != "no" {
			t.Errorf("%s gave %v", name, marks)
		}
	}
	if r := a.read("grpc"); r.Version != unwritten {
		t.Errorf("a refused call has written %v", r)
	}
}
