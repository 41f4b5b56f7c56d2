package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/loopback"
)

func snippets(t *testing.T, page, language string) (text string) {
	t.Helper()
	markdown, err := os.ReadFile(page)
	must(t, err)
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(markdown, -1) {
		text += string(block[1])
	}
	return text
}

func TestREADMESnippetsRun(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir, bin := t.TempDir(), t.TempDir()
	// No deadline: a cold build on a small machine takes as long as it takes.
	shell := func(in, line string) string {
		return output(t.Context(), t, []string{"GOBIN=" + bin, "PATH=" + bin + ":" + os.Getenv("PATH"), "IN=" + in}, "sh", "-c", `cd "$IN" && `+line)
	}
	for line := range strings.Lines(snippets(t, "../README.md", "sh")) {
		line, _, _ = strings.Cut(line, "#")
		switch words := strings.Fields(line); {
		case len(words) == 0, words[0] == "git", strings.HasPrefix(line, "go test"): // those led to this
		case words[0] == "go":
			shell("..", line)
		case strings.HasPrefix(line, "lockledger up --dir "):
			ownCluster(t, filepath.Join(dir, words[3]), words[4:]...)
		default:
			shell(dir, line)
		}
	}
	must(t, os.WriteFile(filepath.Join(bin, "main.go"), []byte(snippets(t, "../README.md", "go")), 0o600))
	shell("..", `go build -o "$GOBIN/readme" "$GOBIN/main.go"`)
	if got := shell(dir, "readme && readme && lockledger get acct/1 --profile cluster/worker"); got != "75" {
		t.Errorf("after one transfer that was sent twice, acct/1 holds %q", got)
	}
}

func TestTutorialRuns(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := t.TempDir()
	_, steps, ok := strings.Cut(buildProgram(t, "../docs/tutorial.md", dir, "pay"), "lockledger up --dir cluster\n")
	if !ok {
		t.Fatal("the tutorial starts no cluster")
	}
	runBesideCluster(t, dir, steps)
}

func TestTheGuideToElectingALeaderRuns(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := t.TempDir()
	runBesideCluster(t, dir, "trap 'kill -9 $ann $bo 2>/dev/null || true' EXIT\n"+buildProgram(t, "../docs/leader.md", dir, "elect"), "--witnesses", "3")
}

// buildProgram builds a page's Go program in dir, and returns the page's other commands.
// The reader's directory is inside the module, and dir is not.
func buildProgram(t *testing.T, page, dir, name string) (steps string) {
	program := filepath.Join(dir, name)
	must(t, os.WriteFile(program+".go", []byte(snippets(t, page, "go")), 0o600))
	before, after, ok := strings.Cut(snippets(t, page, "sh"), "go build "+name+".go\n")
	if !ok {
		t.Fatalf("%s builds no program", page)
	}
	output(t.Context(), t, nil, "go", "build", "-o", program, program+".go")
	return before + after
}

func TestTheGuideToTheEndOfADayRuns(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	steps := strings.ReplaceAll(snippets(t, "../docs/books.md", "sh"), "127.0.0.1:7420", loopback.NewHost()+":7420")
	runBesideCluster(t, t.TempDir(), "trap 'kill $keeper 2>/dev/null || true' EXIT\n"+steps, "--witnesses", "3", "--shards", "2")
}

// runBesideCluster takes a comment on a line for the first line that it prints.
func runBesideCluster(t *testing.T, dir, steps string, flags ...string) {
	script, want := "set -e\ncd \"$IN\"\n", ""
	for line := range strings.Lines(steps) {
		if step, prints, checked := strings.Cut(line, " # "); checked {
			script, want = script+step+" >out\necho \"$(head -n 1 out)\" >>\"$IN/printed\"\n", want+prints
		} else {
			script += line
		}
	}
	ownCluster(t, filepath.Join(dir, "cluster"), flags...)
	output(t.Context(), t, []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"), "IN=" + dir, "XDG_CACHE_HOME=" + dir}, "sh", "-c", script)
	got, err := os.ReadFile(filepath.Join(dir, "printed"))
	if must(t, err); string(got) != want {
		t.Errorf("the page printed\n%swhere it says\n%s", got, want)
	}
}
