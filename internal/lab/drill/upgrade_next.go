package drill

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file is how the drill of an upgrade works with the other build. That is a later release, so the flags and lines here must not change.
//
// `drill load` prints the line "loading". Each line of its input then begins a phase, with its target gap and its name, as in "500ms back".
// At the end of its input it checks its record, and prints a Report as JSON.

const loading = "loading\n"

// Load is that command's side. It fails if any call does.
func Load(ctx context.Context, config Config, gateways, agents []string, in io.Reader, out io.Writer) (*Report, error) {
	play := func(r *run) {
		_, err := io.WriteString(out, loading)
		r.problem(err)
		r.lossless = true
		lines := bufio.NewScanner(in)
		for more := lines.Scan(); more && !r.failed(); {
			text, name, _ := strings.Cut(lines.Text(), " ")
			target, err := time.ParseDuration(text)
			r.problem(err)
			r.phase(name, target, func() { more = lines.Scan() })
		}
	}
	return scenario{play: play, everyWay: true, gatewaysAt: gateways, agentsAt: agents}.drill(ctx, config)
}

// nextLoad is the other side. Its methods do nothing if it has not started.
type nextLoad struct {
	r       *run
	process *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
	log     bytes.Buffer
}

func (r *run) startNextLoad(next string) *nextLoad {
	l := &nextLoad{r: r}
	process := exec.CommandContext(r.ctx, next, "drill", "load", "--profile", r.cluster.Profile(), //nolint:gosec // the user has named it
		"--gateways", strings.Join(r.cluster.GatewayAddresses(), ","), "--agents", strings.Join(r.cluster.AgentAddresses(), ","),
		"--rate", strconv.Itoa(r.config.Rate), "--seed", strconv.FormatUint(r.config.Seed, 10))
	process.Stderr = &l.log
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	if r.problem(errors.Join(inErr, outErr)); !r.failed() {
		r.problem(process.Start())
	}
	if r.failed() {
		return l
	}
	l.process, l.in, l.out = process, in, bufio.NewReader(out)
	if line, _ := l.out.ReadString('\n'); line != loading {
		r.problem(fmt.Errorf("%s has started no load, so it may not be lockledger 0.6.0 or later", next))
	}
	return l
}

func (l *nextLoad) phase(name string, target time.Duration) {
	if !l.r.failed() {
		_, _ = fmt.Fprintln(l.in, target, name) // finish says why it has ended
	}
}

// finish gives no report if the drill has failed, since the cluster may then never answer the last reads.
func (l *nextLoad) finish() *Report {
	if l.process == nil {
		return nil
	} else if l.r.failed() {
		_ = l.process.Process.Kill()
		_ = l.process.Wait()
		return nil
	}
	report := new(Report)
	if err := errors.Join(l.in.Close(), json.NewDecoder(l.out).Decode(report), l.process.Wait()); err != nil {
		l.r.problem(fmt.Errorf("the next build's load has given no report: %w\n%s", err, l.log.Bytes()))
		return nil
	}
	return report
}

// command runs one of the other build's.
func (u *upgrade) command(ctx context.Context, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, u.next, args...).Output() //nolint:gosec // the user has named it
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", strings.Join(args[:2], " "), err, exit.Stderr)
	}
	return out, err
}

func (u *upgrade) must(args ...string) {
	u.within(patience, "a command did not succeed", func(ctx context.Context) error {
		_, err := u.command(ctx, args...)
		return err
	})
}

// ask runs a command as the operator, and reads its JSON.
func (u *upgrade) ask(ctx context.Context, answer any, name string) error {
	out, err := u.command(ctx, name, "--json", "--profile", u.cluster.ProfileOf(cluster.Operator))
	if err != nil {
		return err
	}
	return json.Unmarshal(out, answer)
}
