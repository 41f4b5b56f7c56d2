package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// reader types the manual's commands as they are printed, in a directory of its own.
// As docs/deploy.md says for a rehearsal, it leaves out sudo, and runs each service itself.
type reader struct {
	*runbook
	page string
	// swaps has pairs of a printed example, such as a key or a date, and what this reader has in its place.
	swaps    []string
	env      []string
	host     string // whose /var/lib/lockledger is the directory of this name
	services map[string]*exec.Cmd
}

func newReader(t *testing.T, page string) *reader {
	ctx, c := begin(t), &cluster{dir: t.TempDir()}
	t.Cleanup(func() {
		if c.stop(); t.Failed() {
			t.Log(c.logs())
		}
	})
	return &reader{
		runbook: &runbook{c, ctx, t}, page: page, services: map[string]*exec.Cmd{},
		env: []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"), "IN=" + c.dir},
	}
}

// newLocalReader has a cluster from `up`, whose profiles also go by the short names that the manual gives them.
func newLocalReader(t *testing.T, page string, flags ...string) (*reader, *cluster) {
	r := newReader(t, page)
	c := ownCluster(t, r.path("cluster"), append([]string{"--witnesses", "3", "--coordinators", "1"}, flags...)...)
	for _, name := range []string{"owner", "operator", "reader", "archive"} {
		must(t, os.Symlink("cluster/"+name, r.path(name)))
	}
	r.set("LOCKLEDGER_PROFILE", "cluster/worker")
	return r, c
}

func (r *reader) set(name, value string) { r.env = append(r.env, name+"="+value) }

func (r *reader) sh(script string) string {
	r.t.Helper()
	return output(r.ctx, r.t, r.env, "sh", "-ec", "cd \"$IN\"\n"+script)
}

// block returns the page's first block of code that has some text.
func (r *reader) block(with string) string {
	r.t.Helper()
	blocks := found("(?s)```\\w*\n(.*?)```", read(r.t, "../docs/"+r.page))
	i := slices.IndexFunc(blocks, func(b string) bool { return strings.Contains(b, with) })
	if i < 0 {
		r.t.Fatalf("%s prints no %q", r.page, with)
	}
	return blocks[i]
}

// line returns only that line of the block.
func (r *reader) line(with string) string {
	r.t.Helper()
	return regexp.MustCompile(".*" + regexp.QuoteMeta(with) + ".*").FindString(r.block(with))
}

var serverLine = regexp.MustCompile(`(?m)^ *(?:systemctl (stop|start|enable --now) lockledger-(\w+)|lockledger up --dir (.*)).*$`)

// enter runs commands, and returns what they print.
func (r *reader) enter(commands string) (out string) {
	r.t.Helper()
	commands = strings.NewReplacer(append([]string{
		"sudo -u lockledger ", "", "sudo ", "", "-o lockledger -g lockledger ", "", " &&\n", "\n", "\nsync ", "\ntrue ",
		"/var/lib/lockledger", r.host, "/etc/systemd/system", r.host,
	}, r.swaps...)...).Replace(commands)
	servers := serverLine.FindAllStringSubmatch(commands, -1)
	for i, script := range serverLine.Split(commands, -1) {
		if out += r.sh(script); i == len(servers) {
			break
		}
		if up := strings.Fields(servers[i][3]); len(up) > 0 {
			ownCluster(r.t, r.path(up[0]), up[1:]...)
		} else if role := servers[i][2]; servers[i][1] == "stop" {
			r.end(role, syscall.SIGTERM)
		} else if role == "archive" {
			r.serve(role, fmt.Sprintf("archive --profile @%s/archive/profile --dir @%[1]s/archive/log", r.host))
		} else {
			r.serve(role, fmt.Sprintf("%s --dir @%s/%[1]s", role, r.host))
		}
	}
	return out
}

func (r *reader) serve(role, line string) { r.services[r.host+role] = r.start(line, r.host+"/log") }

func (r *reader) end(role string, s syscall.Signal) {
	r.t.Helper()
	must(r.t, r.services[r.host+role].Process.Signal(s))
	must(r.t, r.services[r.host+role].Wait())
}

// follow enters a block, whose output must match a pattern.
func (r *reader) follow(with, pattern string) {
	r.t.Helper()
	r.matches(r.enter(r.block(with)), pattern)
}

func (r *reader) matches(out, pattern string) {
	r.t.Helper()
	if !regexp.MustCompile("(?s)" + pattern).MatchString(out) {
		r.t.Fatalf("%s: this output does not match %q:\n%s", r.page, pattern, out)
	}
}

// on goes to another host.
func (r *reader) on(host string) *reader {
	r.host = host
	must(r.t, os.MkdirAll(r.path(host), 0o700))
	return r
}
