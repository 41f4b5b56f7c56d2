package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/tools/guard"
)

func init() {
	if play := guard.Role(os.Args); play != nil {
		os.Exit(int(exitWith(play())))
	}
	register(command{
		name: "run", group: groupLocks, order: 30, flags: &runCommand{},
		summary: "Run a command under a lock, and pass on its exit status.",
		detail: "The command finds the fencing token in LOCKLEDGER_TOKEN, and gets the signals that run gets. " +
			"Flags of run go before the command, and every word after -- is the command's.\n\n" +
			"The job is the command and every process that it starts. After the command has succeeded, run keeps the lock until the last of those has ended, " +
			"even a daemon. If one that has outlived its parent fails, the status is 70. If the command fails, or run is told to stop, " +
			"what is left is stopped and the job has failed. If the lock is lost, or run is killed or paused, the job gets SIGTERM and then SIGKILL " +
			"before anyone else can be granted the lock, and the status is 76.\n\n" +
			"With --once, a job that has succeeded is skipped with status 0. One that is too old, was called off or was marked as failed " +
			"is not run either, and the status is 66, 67 or 68. A command that fails by itself leaves its id free for another try. " +
			"One that succeeds after run was told to stop may have stopped halfway, so the status is 76. " +
			"If an earlier run started the job and then died, lost its lock or was told to stop, or a signal ended the job, it may have been done. " +
			"It is then not run, and the status is 71, unless you give --again. " +
			"A job that any earlier run has started finds 1 in LOCKLEDGER_REPEAT. " +
			"bash drops the status of a filter such as `> >(sort)`, so put `wait $!` after one, or a job whose filter has failed can be recorded as done.\n\n" +
			"It cannot stop work that another process does for the command, nor a child that it may not signal. If both run and the " +
			"guard process that it starts are killed, the job's processes are found by a variable LOCKLEDGER_JOB_... in their environment, or by their `ulimit -x`, which Linux does not enforce. " +
			"Pausing both stops nothing. On macOS, which is " +
			"untested, it follows only the command's process group, which cannot read the terminal, and learns no status but the command's.\n\n" +
			"The command also gets LOCKLEDGER_NAME, LOCKLEDGER_SESSION and, for other lockledger commands, LOCKLEDGER_HELD. " +
			"These signals are not passed on: KILL, STOP, TSTP, TTIN, TTOU, CONT, CHLD, PIPE, URG, PROF, and the numbers 32 to 34, 63 and 64. " +
			"A signal to a whole service reaches the command twice " +
			"if its sender is slow, or the system has no cat. Under cron use `setsid -w lockledger run`, or the kernel may send SIGHUP to the job's process group if one of its " +
			"processes is paused when the command ends.",
		example: "lockledger run --profile cluster/worker jobs/end-of-day -- ./settle.sh\nlockledger run --shared --timeout 30s fx/eur -- sh -c 'echo $LOCKLEDGER_TOKEN'\n" +
			"lockledger run --once interest/2027-01-06 --issued 2027-01-06T22:00:00Z jobs/interest -- ./interest.sh",
	})
}

type runCommand struct {
	Name    verbatim   `arg:"" help:"The record to lock."`
	Command []verbatim `arg:"" passthrough:"partial" help:"The command and its arguments, after --."`
	WaitFlags
	Shared bool          `help:"Take a shared lock, not an exclusive one."`
	Lease  time.Duration `default:"5s" help:"How long the lock outlasts a silent holder: 1s to 5m. A tenth of it passes between SIGTERM and SIGKILL."`
	LabelFlag
	OnceFlags
	Again bool `help:"With --once, run the job even if an earlier run may have done it. One that is recorded as done is still skipped."`

	outlived bool    // the command ran on after a signal
	troubles []error // what the status does not say
}

// Validate takes the -- off the command, where kong leaves it. It refuses a name that comes after --, since that is the
// command's first word if a variable before it was empty. Only a name that starts with a dash has to go there.
func (c *runCommand) Validate(parsed *kong.Context) error {
	own := parsed.Args[:len(parsed.Args)-len(c.Command)]
	switch {
	case c.Again && c.Once == nil:
		return errors.New("--again repeats the job of --once, and there is none")
	case len(c.Command) == 0: // kong reports that
	case c.Command[0] == "--":
		if c.Command = c.Command[1:]; len(c.Command) == 0 {
			return errors.New("expected a command after --")
		}
	case slices.Contains(own, "--") && !strings.HasPrefix(string(c.Name), "-"):
		return errors.New("expected the name of the record to lock before --")
	case !slices.Contains(own, "--"):
		return c.checkWords(parsed.Selected().Flags)
	}
	return nil
}

// checkWords refuses a command without -- that has a word which could be meant for run, as the usage line's [flags] suggests.
// If the command took a --once that was run's, the job would be done twice.
func (c *runCommand) checkWords(flags []*kong.Flag) error {
	for _, word := range c.Command {
		name, _, _ := strings.Cut(string(word), "=")
		if name == "--" || namesFlag(name, flags) {
			return fmt.Errorf("%s could be meant for run or for the command; give run's flags first, then --, and then the command", name)
		}
	}
	return nil
}

// namesFlag reports whether a word is one of the flags, with or without its value.
func namesFlag(word string, flags []*kong.Flag) bool {
	name, _, _ := strings.Cut(word, "=")
	return slices.ContainsFunc(flags, func(f *kong.Flag) bool { return name == "--"+f.Name })
}

// Run keeps its own failures apart from the command's, whose status is often 1.
func (c *runCommand) Run(ctx context.Context) error {
	debug.SetTraceback("crash") // or SIGQUIT and SIGABRT would end a waiting run with the status of wrong usage
	var argv []string
	for _, word := range c.Command {
		argv = append(argv, string(word))
	}
	if _, err := exec.LookPath(argv[0]); err != nil {
		return exitWith(guard.StatusOf(err), err)
	}
	err := c.hold(ctx, argv)
	for _, trouble := range c.troubles { // only now, so that a slow reader does not hold up the lock
		complain(trouble)
	}
	_, told := errors.AsType[exitStatus](err)
	switch {
	case told || ctx.Err() != nil:
		return err
	case errors.Is(err, lockledger.ErrAlreadyCommitted):
		return exitWith(0, fmt.Errorf("the job %q has succeeded already, so the command was not run", *c.Once))
	case errors.Is(err, lockledger.ErrUnavailable) || errors.Is(err, errNotGranted):
		return exitWith(exitBusy, err)
	}
	if status := c.repeated(err); status != nil {
		return status
	}
	return exitWith(guard.Failed, err)
}

func (c *runCommand) hold(ctx context.Context, argv []string) error {
	name := string(c.Name)
	c.id = c.Once
	stops := catchStops(guard.Backlog) // before the grant, so that none falls between the wait and the command
	defer signal.Stop(stops)
	w, err := c.connect(asRun(ctx), append([]string{name}, c.firstMarks()...), append(c.labelled(), lockledger.WithLease(c.Lease))...)
	if err != nil {
		return err
	}
	defer w.stop()
	defer w.close()
	run := func(g *lockledger.Grant, env map[string]any) guard.End {
		sessionOf := func(name string) string { return w.client.ShardOf(name).Session() }
		env["LOCKLEDGER_NAME"], env["LOCKLEDGER_TOKEN"], env["LOCKLEDGER_SESSION"] = name, g.Token(name), sessionOf(name)
		env[heldVariable] = heldWith(sessionOf, withID(c.Once, name))
		w.stop()
		end, err := guard.Hold(guard.Job{
			Argv: argv, Env: environment(env), Caught: stops, Recorded: c.Once != nil, Remaining: g.Remaining, Grace: c.Lease / 10, Awaiting: sayAwaited,
		})
		c.outlived = end.Outlived
		c.report(err)
		return end
	}
	if c.Once != nil {
		return c.runOnce(ctx, &w, run)
	}
	g, err := c.takeJobLocks(ctx, &w)
	if err != nil {
		return err
	}
	return exitStatus(run(g, map[string]any{}).Status)
}

func (c *runCommand) takeJobLocks(ctx context.Context, w *waiter) (*lockledger.Grant, error) {
	g, err := c.take(w, string(c.Name), c.jobLocks())
	if errors.Is(err, lockledger.ErrIDReused) {
		err = c.askAsWorker(*w)
	}
	return g, cmp.Or(err, context.Cause(ctx))
}

// askAsWorker returns what a worker that takes the same locks is told of a used id. Both do unknown work
// under those locks, so the worker may have done this job, although its memo is not that of a run.
func (c *runCommand) askAsWorker(w waiter) error {
	w.ctx = foreseen.With(w.ctx, nil)
	if _, err := c.take(&w, string(c.Name), c.jobLocks()); err != nil {
		return err
	}
	return lockledger.ErrIDReused // it has been forgotten since
}

// report keeps an error, if there is one, to be printed once the lock is released.
func (c *runCommand) report(err error) {
	if err != nil {
		c.troubles = append(c.troubles, err)
	}
}

func (c *runCommand) jobLocks() []lockledger.Lock {
	if c.Shared {
		return append(c.locks(), lockledger.Shared(string(c.Name)))
	}
	return append(c.locks(), lockledger.Exclusive(string(c.Name)))
}

func sayAwaited(names string) {
	complain(fmt.Errorf("the command has ended, and run keeps the lock until the rest of the job has: %s. Start a daemon outside run", names))
}

func (c *runCommand) heededSignal() bool { return c.outlived }

// environment replaces what an enclosing run has set.
func environment(set map[string]any) []string {
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return set[name] != nil
	})
	for name, value := range set {
		env = append(env, fmt.Sprintf("%s=%v", name, value))
	}
	return env
}

func exitWith(status int, err error) exitStatus {
	if start, ok := errors.AsType[*exec.Error](err); ok {
		err = fmt.Errorf("cannot run %q: %w", start.Name, start.Err)
	}
	if err != nil {
		complain(err)
	}
	return exitStatus(status)
}
