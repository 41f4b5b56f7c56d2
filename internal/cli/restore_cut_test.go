package cli

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/backup"
)

func TestARestoreListsTheIDsThatItKeepsOnItsOwnJudgement(t *testing.T) {
	var out strings.Builder
	was := stdout
	stdout = &checkedWriter{to: &out}
	defer func() { stdout = was }()
	printSilentJobs([]backup.SilentJob{{Unclear: true}, {Unclear: true}, {ID: wire.OncePrefix + "letter"}, {ID: wire.OncePrefix + "pin", Unclear: true}})
	for _, want := range []string{"Kept as done: once:letter.", "Kept as too old: once:pin.", "Kept as too old: 2 of the ids"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it lacks %q:\n%s", want, &out)
		}
	}
}
