package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// job is a bash script with a process group of its own, as a terminal would give it.
type job struct {
	*exec.Cmd
	out *bufio.Reader
}

// startJob returns once the script has printed a first line.
func startJob(t *testing.T, profile, script string) (_ job, line string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, "bash", "-c", script)
	cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), append(os.Environ(), "LOCKLEDGER_PROFILE="+profile, "N="+t.Name()), t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	j := job{cmd, bufio.NewReader(out)}
	return j, j.line()
}

func (j job) line() string {
	line, _ := j.out.ReadString('\n')
	return strings.TrimSpace(line)
}

func (j job) signalGroup(s syscall.Signal) { _ = syscall.Kill(-j.Process.Pid, s) }

// expect takes the rest of the output, and how the script ended.
func (j job) expect(t *testing.T, want string) {
	t.Helper()
	rest, _ := io.ReadAll(j.out)
	_ = j.Wait()
	if got := fmt.Sprint(string(rest), j.ProcessState); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// family lists a process and all that descend from it.
func family(pid int) []int {
	all := []int{pid}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for word := range strings.FieldsSeq(string(text)) {
			child, _ := strconv.Atoi(word)
			all = append(all, family(child)...)
		}
	}
	return all
}

func commandLine(pid int) string {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(line)
}

// signalEach takes the first last. That is run, which gives a sender only moments to reach the others.
func signalEach(pids []int, s syscall.Signal) {
	for _, pid := range slices.Backward(pids) {
		_ = syscall.Kill(pid, s)
	}
}

func TestSignals(t *testing.T) {
	lengthy.Test(t)
	heedSignals()
	c, err := local.Start(t.Context(), filepath.Join(t.TempDir(), "d"), local.Options{Witnesses: 3, Coordinators: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	run := func(name, script string, test func(*testing.T, job, string)) {
		t.Run(name, func(t *testing.T) {
			j, line := startJob(t, c.Profile(), script)
			test(t, j, line)
		})
	}

	for name, command := range map[string]string{
		"command":  `lockledger run $N -- sh -c 'echo in; exec sleep 50'`,
		"trapping": `lockledger run $N -- sh -c 'trap "exit 1" INT; echo in; while :; do sleep 0.01; done'`,
		"adding":   `lockledger run $N -- sh -c 'touch held; exec sleep 50' >&- 2>&- & until [ -e held ]; do sleep 0.01; done; (until lockledger locks $N | grep -q waits; do :; done; echo in) & lockledger add $N 1`,
		"reading":  `mkfifo p; (exec 3>p; echo in; exec sleep 50 >&- 2>&-) & lockledger import --dry-run p`,
	} {
		run("Ctrl-C ends a loop, "+name, "for i in 1 2; do "+command+"; echo on; done", func(t *testing.T, j job, _ string) {
			j.signalGroup(syscall.SIGINT)
			j.expect(t, "signal: interrupt")
			j.signalGroup(syscall.SIGKILL)
		})
	}

	// The write waits behind a holder, so it has been sent. SIGILL stands for any crash.
	for _, s := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGILL} {
		const waiting = `ulimit -c 0; lockledger run $N -- sh -c 'touch held; exec sleep 50' >&- 2>&- & until [ -e held ]; do sleep 0.01; done
			(until lockledger locks $N | grep -q waits; do :; done; echo in) & exec lockledger add $N 1 2>&-`
		run("a sent write does not end with the status of wrong usage after "+s.String(), waiting, func(t *testing.T, j job, _ string) {
			_ = j.Process.Signal(s)
			if _ = j.Wait(); j.ProcessState.Exited() && j.ProcessState.ExitCode() != exitMaybeSaved {
				t.Errorf("it ends with %v", j.ProcessState)
			}
			j.signalGroup(syscall.SIGKILL)
		})
	}

	// SIGUSR2 goes to run alone and is passed on in its turn, so it follows any second copy.
	const counting = `bash -c 'for s in HUP INT TERM USR1; do trap "echo $s" $s; done; trap "exit 0" USR2; echo $PPID; while :; do sleep 0.01 & wait; done'`
	names := map[syscall.Signal]string{syscall.SIGHUP: "HUP", syscall.SIGINT: "INT", syscall.SIGTERM: "TERM", syscall.SIGUSR1: "USR1"}
	for s, name := range names {
		for _, to := range []string{"group", "run", "group that the command left", "all but the command", "service", "name"} {
			command := counting
			if to == "group that the command left" {
				command = "setsid " + counting
			}
			run(name+" arrives once from the "+to, "exec lockledger run $N -- "+command, func(t *testing.T, j job, _ string) {
				var rest []int
				switch to {
				case "run":
					_ = j.Process.Signal(s)
				case "all but the command":
					_ = exec.Command("sh", "-c", fmt.Sprintf("kill -%s $(cat /proc/%d/task/*/children) %[2]d", name, j.Process.Pid)).Run()
				case "service":
					// The rest get it once the command has, or a second copy could merge with the first.
					rest = slices.DeleteFunc(family(j.Process.Pid), func(pid int) bool {
						return strings.HasPrefix(commandLine(pid), "bash") && syscall.Kill(pid, s) == nil
					})
				case "name":
					signalEach(slices.DeleteFunc(family(j.Process.Pid), func(pid int) bool { return !strings.Contains(commandLine(pid), "lockledger") }), s)
				default:
					j.signalGroup(s)
				}
				if got := j.line(); got != name {
					t.Errorf("the command got %q", got)
				}
				if rest != nil {
					signalEach(rest, s)
					time.Sleep(300 * time.Millisecond) // bash can miss one of two signals that come together
				}
				_ = j.Process.Signal(syscall.SIGUSR2)
				j.expect(t, "exit status 0")
			})
		}
	}

	// As in "from the service", the rest get a signal once the command has.
	toCommand := func(t *testing.T, j job, s syscall.Signal) (rest []int) {
		rest = slices.DeleteFunc(family(j.Process.Pid), func(pid int) bool {
			return strings.HasPrefix(commandLine(pid), "bash") && syscall.Kill(pid, s) == nil
		})
		if got := j.line(); got != names[s] {
			t.Errorf("the command got %q", got)
		}
		return rest
	}
	noMore := func(t *testing.T, j job) {
		time.Sleep(300 * time.Millisecond)
		_ = j.Process.Signal(syscall.SIGUSR2)
		j.expect(t, "exit status 0")
	}
	run("the second of two to the service arrives once", "exec lockledger run $N -- "+counting, func(t *testing.T, j job, _ string) {
		toCommand(t, j, syscall.SIGTERM)
		rest := toCommand(t, j, syscall.SIGHUP)
		signalEach(rest, syscall.SIGTERM)
		time.Sleep(50 * time.Millisecond)
		signalEach(rest, syscall.SIGHUP)
		noMore(t, j)
	})
	run("a signal that another overtakes arrives once", "exec lockledger run $N -- "+counting, func(t *testing.T, j job, _ string) {
		signalEach(toCommand(t, j, syscall.SIGHUP)[1:], syscall.SIGHUP)
		_ = j.Process.Signal(syscall.SIGTERM)
		if got := j.line(); got != "TERM" {
			t.Errorf("the command got %q", got)
		}
		_ = j.Process.Signal(syscall.SIGHUP)
		noMore(t, j)
	})

	// The guard wakes to find both its own copy and run's word of the signal.
	run("by name while the guard is kept from running", "exec lockledger run --lease 1m $N -- "+counting, func(t *testing.T, j job, parent string) {
		guard, err := strconv.Atoi(parent)
		if err != nil {
			t.Fatal(err)
		}
		named := slices.DeleteFunc(family(j.Process.Pid), func(pid int) bool { return !strings.Contains(commandLine(pid), "lockledger") })
		for i := range 50 {
			_ = syscall.Kill(guard, syscall.SIGSTOP)
			time.Sleep(10 * time.Millisecond)
			signalEach(named, syscall.SIGUSR1)
			time.Sleep(30 * time.Millisecond)
			_ = syscall.Kill(guard, syscall.SIGCONT)
			if got := j.line(); got != "USR1" {
				t.Fatalf("the command got %q for signal %d", got, i)
			}
		}
		noMore(t, j)
	})

	// The inner run gets it first, or the two copies could merge.
	run("by name to a run within a run", "exec lockledger run $N -- lockledger run $N/inner -- "+counting, func(t *testing.T, j job, _ string) {
		var outer, inner []int
		for _, pid := range family(j.Process.Pid) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
			if pid == j.Process.Pid || strings.Contains(string(status), fmt.Sprintf("PPid:\t%d\n", j.Process.Pid)) {
				outer = append(outer, pid)
			} else if strings.Contains(commandLine(pid), "lockledger") {
				inner = append(inner, pid)
			}
		}
		signalEach(inner, syscall.SIGTERM)
		first := j.line()
		signalEach(outer, syscall.SIGTERM)
		if first != "TERM" {
			t.Errorf("the command got %q", first)
		}
		noMore(t, j)
	})
	run("no signal to the outer of two runs is swallowed", "exec lockledger run $N -- lockledger run $N/inner -- "+counting, func(t *testing.T, j job, _ string) {
		for i := range 3 {
			if i == 0 {
				j.signalGroup(syscall.SIGTERM)
			} else {
				time.Sleep(300 * time.Millisecond) // or run could take it for the last one
				_ = j.Process.Signal(syscall.SIGTERM)
			}
			if got := j.line(); got != "TERM" {
				t.Fatalf("the command got %q for signal %d", got, i)
			}
		}
		noMore(t, j)
	})

	// The sooner a signal comes, the less the guard can tell by a clock whether the command had started.
	for i := range 10 {
		const hasty = `trap "echo TERM" TERM; trap "exit 0" USR2; kill -TERM 0; echo sent; while :; do sleep 0.01 & wait; done`
		run(fmt.Sprint("a signal at the very start arrives once ", i), "exec lockledger run $N -- sh -c '"+hasty+"'", func(t *testing.T, j job, first string) {
			if got := first + " " + j.line(); got != "TERM sent" {
				t.Errorf("the command said %q", got)
			}
			_ = j.Process.Signal(syscall.SIGUSR2)
			j.expect(t, "exit status 0")
		})
	}

	// As under cron. The kernel hangs up on a group with a paused member when the last whose parent is elsewhere in the session ends.
	const paused = `sleep 50 & kill -STOP $!; until grep -q stopped /proc/$!/status; do :; done
		lockledger run $N -- true; lockledger run $N -- sh -c "sleep 0.1 &"; lockledger run $N -- sh -c "sleep 50 & exit 1"; grep State /proc/$!/status; kill -KILL $!`
	run("a paused neighbour is left alone", "setsid -w bash -c '"+paused+"'; exit", func(t *testing.T, j job, state string) {
		if j.expect(t, "exit status 0"); !strings.HasSuffix(state, "(stopped)") {
			t.Errorf("it has %q", state)
		}
	})

	// Each leaves the output open for as long as it lives.
	for name, kill := range map[string]string{
		"killing the group at the very start leaves no daemon": `setsid sh -c "kill -KILL -$RUN; sleep 50; echo alive"`,
		"killing run and its guard ends the children":          `setsid sh -c "env -i sh -c \"kill -STOP $RUN $PPID; kill -KILL $RUN $PPID; sleep 50; echo alive\"; echo alive"; echo alive`,
		"and an orphan with a clean environment":               `env -i setsid -f sh -c "sleep 0.1; kill -STOP $RUN $PPID; kill -KILL $RUN $PPID; sleep 50; echo alive"; sleep 50`,
		"killing run and its guard ends the command":           `kill -STOP $RUN $PPID; kill -KILL $RUN $PPID; sleep 50 >&- 2>&- & wait; echo alive`,
	} {
		run(name, "RUN=$$ exec lockledger run $N -- sh -c 'echo in; "+kill+"'", func(t *testing.T, j job, _ string) {
			j.expect(t, "signal: killed")
			j.signalGroup(syscall.SIGKILL)
		})
	}

	// The pipe stays full, and its reader says when the command has begun to write.
	for name, command := range map[string]string{"output": `lockledger get --json $N >p`, "output and errors": `lockledger get --json $N >p 2>&1`} {
		const stalled = `head -c 65536 /dev/zero | lockledger put $N; mkfifo p; (head -c 1 >/dev/null; echo in; exec sleep 100 >&- 2>&-) <p & exec `
		run("a signal ends a command with unread "+name, stalled+command, func(t *testing.T, j job, _ string) {
			_ = j.Process.Signal(syscall.SIGTERM)
			j.expect(t, "signal: terminated")
			j.signalGroup(syscall.SIGKILL)
		})
	}

	// The stranger reads on after run has ended, however that ends.
	for name, command := range map[string]string{"ends": `echo in`, "kills the guard": `echo in; kill -KILL $PPID; exec sleep 50`} {
		const stranger = `mkfifo p; (cat <p; sleep 0.5; echo alive) & exec lockledger run $N -- sh -c '%s' >p`
		run("a child from before is left alone when the command "+name, fmt.Sprintf(stranger, command), func(t *testing.T, j job, _ string) {
			j.expect(t, "alive\nexit status "+map[string]string{"ends": "0", "kills the guard": "76"}[name])
		})
	}

	run("a guard that was paused alone goes on", `echo in; exec lockledger run --lease 3s $N -- sh -c 'kill -STOP $PPID; exit 7' >/dev/null 2>&1`, func(t *testing.T, j job, _ string) {
		j.expect(t, "exit status 7")
	})

	run("ignored signals stay ignored", `trap '' HUP INT; exec lockledger run $N -- sh -c 'grep SigIgn /proc/$$/status; exec sleep 50'`, func(t *testing.T, j job, mask string) {
		if !strings.HasSuffix(mask, "3") {
			t.Errorf("the command has %q, want SIGHUP and SIGINT", mask)
		}
		j.signalGroup(syscall.SIGHUP)
		j.signalGroup(syscall.SIGINT)
		_ = j.Process.Signal(syscall.SIGTERM)
		j.expect(t, "signal: terminated")
	})
}
