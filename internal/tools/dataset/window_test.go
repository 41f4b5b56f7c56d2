package dataset

import (
	"strings"
	"testing"
)

func TestARowThatNeverEndsIsRefusedAtItsFirstLine(t *testing.T) {
	rest := strings.Repeat(strings.Repeat("x", 1023)+"\n", longestRow>>10+1)
	for _, text := range []string{
		"name,value\na,1\n\nb,\"" + rest,
		`{"name": "a", "value": "1"}` + "\n\n\n" + `{"name": "b", "value": "` + strings.ReplaceAll(rest, "\n", " "),
	} {
		if _, err := Read(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), "line 4: "+errLongRow.Error()) {
			t.Errorf("%.20q gives %.300v", text, err)
		}
	}
}
