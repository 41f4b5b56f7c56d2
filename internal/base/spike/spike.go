// Package spike holds the switches and time stamps of a timing-only trial. All processes of a machine share them
// through the file that SPIKE names. Some switches give up safety, so none of this may ship.
package spike

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Switch is one lever. Zero is the product as released.
type Switch int

// The switches.
const (
	Sync   Switch = iota // 1 one sync, with a copy; 2 no copy; 3 body staged first; 4 as 2 with O_DIRECT and O_DSYNC; 5 none; 6 one that waits for no header
	BGap                 // µs between batches
	Depth                // batches in flight
	Gather               // µs between a client's small frames
	Relay                // 1 swept before a proposal; 2 swept after it, and the leader sends every frame; 3 none
	NoSig                // bits: no check of 1 frames, 2 votes, 8 certificates, 16 proposals and headers; 4 deliveries are not signed
	Inline               // a witness checks a small proposal in its turn
	Early                // 1 replay before the echoes; 2 no echoes at all
	Hot                  // bits: 1 woken first; 2 framed at once; 4 cut at once; 8 delivered first; 16 in a batch of its own
	HotQ                 // waiters that make a record hot
	Leave                // every write starts a turn of its session
	LP                   // threads of the load
	WP                   // of a witness
	CP                   // of a coordinator
	Slack                // timer slack of 1 µs
	NoCkpt               // no checkpoints
	Fan                  // links for each thread that sends deliveries
	Pin                  // fixed cores for each process
	Step                 // a client frames once a delivery's holders have answered
	Alarm                // the leader's pace is kept by a timerfd
	First                // bits: what leaves before the rest of its turn: 1 a header; 2 a vote; 4 a proposal; 8 deliveries
	Pre                  // a witness signs beside its sync
	Grid                 // a leader starts on 3 threads, and takes more only when they are nearly full
	Lead                 // a swept relay is dated back to the sweep before
	Slice
	A
	B
	C
	D
	E
	Idle
	F
	G
	H
	I
	J
	K
	switches
)

var names = []string{"sync", "bgap", "depth", "gath", "relay", "nosig", "inl", "early", "hot", "hotq", "leave", "lp", "wp", "cp", "slack", "nockpt", "fan", "pin", "step", "alarm", "first", "pre", "grid", "lead", "slice", "a", "b", "c", "d", "e", "idle", "f", "g", "h", "i", "j", "k"}

// The stamps of a batch. The leader has the first three, and each witness the rest.
const (
	Cut = iota
	Headed
	Certified
	Proposed
	Checked
	Echoed
	Header
	Began
	Replayed
	Writing
	Synced
	Signed
	stamps
)

// Stages of a frame's round, each as the time since its sending.
const (
	Received = stamps + iota
	Accepted
	Loop
	Wake
	Stages
)

const buckets = 1024

// Tally is what one setting has measured.
type Tally struct {
	Sums, Weights              [Stages]atomic.Int64
	Transfers                  [buckets]atomic.Int64
	HandOffs, Batches, Frames  atomic.Int64
	Grants                     atomic.Int64
	N [12]atomic.Int64
	Marks, MaxSync, SyncSum, Syncs atomic.Int64
	Hops [20][2]atomic.Int64
	Time, Busy, Steal, LoadCPU atomic.Int64
}

type shared struct {
	switches [64]atomic.Int64
	current  atomic.Int64 // 1 + the tally that counts now, or 0
	since    atomic.Int64
	_        [62]int64
	tallies  [1024]Tally
	batches  [4096][6][16]atomic.Int64
}

var mem = open()

func open() *shared {
	path := os.Getenv("SPIKE")
	if path == "" {
		return new(shared)
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		panic(err)
	}
	defer f.Close()
	size := int(unsafe.Sizeof(shared{}))
	_ = f.Truncate(int64(size))
	b, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*shared)(unsafe.Pointer(&b[0]))
}

func init() {
	if os.Getenv("SPIKE") == "" {
		Set(os.Getenv("ALWAYS")) // for tests
	} else if os.Getenv("SPIN") != "" {
		Spin()
	}
}

// Get returns a switch's value.
func (s Switch) Get() int { return int(mem.switches[s].Load()) }

// On reports whether it is not zero.
func (s Switch) On() bool { return s.Get() != 0 }

// Has reports whether it has a bit.
func (s Switch) Has(bit int) bool { return s.Get()&bit != 0 }

// Or returns the value, or usual if that is zero.
func (s Switch) Or(usual int) int {
	if n := s.Get(); n != 0 {
		return n
	}
	return usual
}

// Micros is Or for a time.
func (s Switch) Micros(usual time.Duration) time.Duration {
	return time.Duration(s.Or(int(usual/time.Microsecond))) * time.Microsecond
}

// Set takes a list such as "sync=1,bgap=500". All other switches become zero.
func Set(list string) {
	var values [switches]int64
	for item := range strings.SplitSeq(list, ",") {
		if name, value, ok := strings.Cut(item, "="); ok {
			n, _ := strconv.ParseInt(value, 10, 64)
			if name == "hot" || name == "nosig" || name == "first" {
				n |= values[slices.Index(names, name)]
			}
			values[slices.Index(names, name)] = n
		}
	}
	for i, v := range values {
		mem.switches[i].Store(v)
	}
}

// Now is the same in all processes.
func Now() int64 { return time.Now().UnixNano() }

// UntilGrid returns how long after an event, which was so long ago, the next point of the grid comes that is a third of a step later.
func UntilGrid(ago, lead time.Duration) time.Duration {
	step := Grid.Micros(0)
	then := time.Duration(Now()) - ago + lead
	return ((then+step/3)/step+1)*step - then
}

// Stamp notes the time of a batch's stage at a witness, or with 5 at the leader.
func Stamp(index uint64, node, stage int) { mem.batches[index%4096][node%6][stage].Store(Now()) }

// Count makes the nth tally the one that counts, or none for -1.
func Count(n int) { mem.since.Store(Now()); mem.current.Store(int64(n + 1)) }

// Of returns the nth tally.
func Of(n int) *Tally { return &mem.tallies[n] }

// Current returns the tally that counts now, or nil.
func Current() *Tally {
	if n := mem.current.Load(); n > 0 {
		return Of(int(n - 1))
	}
	return nil
}

// Add adds a time to a stage.
func (t *Tally) Add(stage int, d, weight int64) {
	t.Sums[stage].Add(d * weight)
	t.Weights[stage].Add(weight)
}

// Frame adds the round of a frame, by the witness that signed last among the signers.
func Frame(index uint64, signers []uint8, sent, received int64, weight int) {
	t, b := Current(), &mem.batches[index%4096]
	if t == nil || weight == 0 {
		return
	}
	last := signers[0]
	for _, n := range signers {
		if b[n][Signed].Load() > b[last][Signed].Load() {
			last = n
		}
	}
	var at [Accepted + 1]int64
	for stage := range stamps {
		node := last
		if stage < Proposed {
			node = 5
		}
		if at[stage] = b[node][stage].Load(); at[stage] < sent && stage == Echoed {
			at[stage] = at[Proposed]
		} else if at[stage] < sent {
			return
		}
	}
	at[Received], at[Accepted] = received, Now()
	for stage, when := range at {
		t.Add(stage, (when-sent)/100, int64(weight))
	}
}

// Transfer adds a transfer's time.
func (t *Tally) Transfer(d time.Duration) {
	t.Transfers[min(max(int(64*math.Log2(float64(d)/1e5)), 0), buckets-1)].Add(1)
}

func (t *Tally) quantile(q float64) float64 {
	var all, seen int64
	for i := range t.Transfers {
		all += t.Transfers[i].Load()
	}
	for i := range t.Transfers {
		if seen += t.Transfers[i].Load(); float64(seen) >= q*float64(all) {
			return math.Exp2((float64(i)+.5)/64) / 10
		}
	}
	return 0
}

func (t *Tally) mean(stage int) float64 {
	return float64(t.Sums[stage].Load()) / float64(max(t.Weights[stage].Load(), 1)) / 1e4
}

// String gives the loop, a transfer's p50 and p99, hand-offs, batches a second, and the cores of the machine, the load and the host.
func (t *Tally) String() string {
	s := float64(t.Time.Load()) / 1e9
	text := fmt.Sprintf("%.2f %.1f/%.1f", t.mean(Loop), t.quantile(.5), t.quantile(.99))
	if n := t.HandOffs.Load(); n > 0 {
		text += fmt.Sprintf(" h%.0f", float64(n)/s)
	}
	text += fmt.Sprintf(" b%.0f c%.1f/%.1f", float64(t.Batches.Load())/s, float64(t.Busy.Load())/100/s, float64(t.LoadCPU.Load())/1e9/s)
	if steal := float64(t.Steal.Load()) / 100 / s; steal >= .15 {
		text += fmt.Sprintf(" s%.1f", steal)
	}
	return text
}

// Figures gives the loop, a transfer's p99, hand-offs a second, the machine's busy cores and the load's.
func (t *Tally) Figures() [5]float64 {
	s := float64(t.Time.Load()) / 1e9
	return [5]float64{t.mean(Loop), t.quantile(.99), float64(t.HandOffs.Load()) / s, float64(t.Busy.Load()) / 100 / s, float64(t.LoadCPU.Load()) / 1e9 / s}
}

// Trace gives each stage in hundredths of a millisecond since the frame was sent, then the wake, and frames and grants in thousands a second.
func (t *Tally) Trace() (text string) {
	for _, stage := range []int{Cut, Headed, Proposed, Checked, Echoed, Header, Began, Replayed, Writing, Synced, Signed, Certified, Received, Accepted, Wake} {
		text += fmt.Sprintf(" %.0f", 100*t.mean(stage))
	}
	text += " :"
	for i := range t.Hops {
		text += fmt.Sprintf(" %d", t.Hops[i][0].Load()/max(t.Hops[i][1].Load(), 1)/1e4)
	}
	s := float64(t.Time.Load()) / 1e6
	text += " n"
	for i := range t.N {
		text += fmt.Sprintf(" %.0f", float64(t.N[i].Load())/s)
	}
	return text + fmt.Sprintf(" f%.0f g%.0f", float64(t.Frames.Load())/s, float64(t.Grants.Load())/s)
}

// Follow applies the switches that concern a whole process. Its cores are those of the switch pin.
func Follow(threads Switch, cores func() (from, to int)) {
	if os.Getenv("SPIKE") == "" {
		return
	}
	usual := runtime.GOMAXPROCS(0)
	var all [16]uint64
	_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_GETAFFINITY, 0, 128, uintptr(unsafe.Pointer(&all)))
	gcs, cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}, uint64(0)
	go func() {
		for slack, procs, pin, slice, prof := 0, 0, 0, 0, 0; ; time.Sleep(10 * time.Millisecond) {
			if metrics.Read(gcs); gcs[0].Value.Uint64() != cycles {
				if cycles = gcs[0].Value.Uint64(); threads == LP {
					Mark(2, 7)
				} else {
					Mark(2, int(Place.Load()))
				}
			}
			if n := Slack.Get(); n != slack && threads != LP {
				slack = n
				_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(50000-49000*n), 0)
			}
			if n := Slice.Get(); n != slice {
				slice = n
				attr := struct {
					size, policy     uint32
					flags            uint64
					nice, prio       int32
					run, dead, every uint64
				}{size: 48, run: uint64(n) * 1000}
				if threads == LP && n%2 == 0 {
					attr.run = 0
				}
				tasks, _ := os.ReadDir("/proc/self/task")
				for _, t := range tasks {
					tid, _ := strconv.Atoi(t.Name())
					_, _, _ = syscall.RawSyscall(314, uintptr(tid), uintptr(unsafe.Pointer(&attr)), 0)
				}
			}
			if n := E.Get(); n != prof && threads != LP {
				heap, _ := os.Create(fmt.Sprint(os.TempDir(), "/node", Place.Load(), ".heap", n))
				runtime.GC()
				_ = pprof.Lookup("allocs").WriteTo(heap, 0)
				if prof = n; n != 0 {
					f, _ := os.Create(fmt.Sprint(os.TempDir(), "/node", Place.Load(), ".prof"))
					_ = pprof.StartCPUProfile(f)
				} else {
					pprof.StopCPUProfile()
				}
			}
			if n := threads.Get(); n != procs {
				procs = n
				runtime.GOMAXPROCS(threads.Or(usual))
			}
			if n := Pin.Get(); n != pin {
				mask := all
				if pin = n; n != 0 {
					from, to := cores()
					mask = [16]uint64{1<<to - 1<<from}
				}
				_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_SCHED_SETAFFINITY, 0, 128, uintptr(unsafe.Pointer(&mask)))
			}
		}
	}()
}

// Place is a node's number among the witnesses, or 5 for the leader, or 6.
var Place atomic.Int32

// Hop notes the time since a stamp.
func Hop(n int, index uint64, node, stage int) { Since(n, mem.batches[index%4096][node%6][stage].Load()) }

// Since notes the time since a time.
func Since(n int, at int64) {
	if t, d := Current(), Now()-at; t != nil && d < 1e8 {
		t.Hops[n][0].Add(d)
		t.Hops[n][1].Add(1)
	}
}

// Lag is the time between the last two sweeps.
var Lag atomic.Int64

// Mark notes that a node writes a checkpoint (0) or a supplement (1), or has collected (2).
func Mark(what, node int) {
	if t := Current(); t != nil {
		t.Marks.Or(1 << (8*what + node))
	}
}

// Wrote notes the time of a write to the log.
func Wrote(d time.Duration) {
	if t := Current(); t != nil {
		t.SyncSum.Add(int64(d))
		t.Syncs.Add(1)
		t.MaxSync.Store(max(t.MaxSync.Load(), int64(d)))
	}
}

// Merge adds another tally.
func (t *Tally) Merge(o *Tally) {
	a, b := unsafe.Slice((*int64)(unsafe.Pointer(t)), unsafe.Sizeof(*t)/8), unsafe.Slice((*int64)(unsafe.Pointer(o)), unsafe.Sizeof(*t)/8)
	for i := range a {
		a[i] += b[i]
	}
}

// Short gives the loop, a transfer's p50 and p99, and the mean write.
func (t *Tally) Short() string {
	return fmt.Sprintf("%.2f %.1f/%.1f w%.2f", t.mean(Loop), t.quantile(.5), t.quantile(.99), float64(t.SyncSum.Load())/float64(max(t.Syncs.Load(), 1))/1e6)
}

// Steps gives tenths of a ms from sending to the cut, the header, the replay's start, its end, the vote, the certificate, the client's check and the wake.
func (t *Tally) Steps() (text string) {
	last := 0.0
	for _, stage := range []int{Cut, Headed, Began, Replayed, Signed, Certified, Accepted} {
		text, last = text+fmt.Sprintf("%.0f,", 10*(t.mean(stage)-last)), t.mean(stage)
	}
	return text + fmt.Sprintf("%.0f", 10*t.mean(Wake))
}

// Spin keeps every core from halting while the switch idle is on. It bounds what waking them costs.
func Spin() {
	runtime.GOMAXPROCS(runtime.NumCPU() + 2)
	debug.SetGCPercent(-1)
	for n := range runtime.NumCPU() {
		go func() {
			runtime.LockOSThread()
			mask, param := [16]uint64{1 << n}, 0
			_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_SETAFFINITY, 0, 128, uintptr(unsafe.Pointer(&mask)))
			_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_SETSCHEDULER, 0, 5, uintptr(unsafe.Pointer(&param)))
			for {
				for Idle.On() {
					Pause(30)
				}
				ts := syscall.NsecToTimespec(2e7)
				_ = syscall.Nanosleep(&ts, nil)
			}
		}()
	}
	select {}
}

// Pause spins.
//
//go:linkname Pause runtime.procyield
func Pause(cycles uint32)

// Tick adds to a counter, which is shown for each millisecond.
func Tick(n int, by int64) {
	if t := Current(); t != nil {
		t.N[n].Add(by)
	}
}

// Turn counts a turn: for the leader in 0 and 1, and for the first witness in 2 and 3, as turns and hundredths.
func Turn(began time.Time) {
	if p := Place.Load(); p == 5 {
		Tick(0, 1)
		Tick(1, int64(time.Since(began)+5000)/1e4)
	} else if p == 1 {
		Tick(2, 1)
		Tick(3, int64(time.Since(began)+5000)/1e4)
	}
}
