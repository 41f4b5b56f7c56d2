package sim_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

var (
	mutate   = flag.Bool("mutate", false, "break the system in each of the listed ways, and demand that a random run or a scenario notices")
	remember = flag.Bool("remember", false, "with -mutate, note in "+catchesFile+" what caught each mutant")
)

// catchesFile has, for each mutant, the scenario or the seed to try first.
const catchesFile = "testdata/catches.json"

// mutant is one way to break the system. Honest code has no switch for it: the
// compiler is shown a changed copy of the file. Rows with one name go together.
type mutant struct {
	name, file, honest, broken string
}

var mutants = []mutant{
	{"skip the echo", "core/witness/round.go", "bits.OnesCount16(witnesses) >= w.shard.Quorum()", "bits.OnesCount16(witnesses) >= 0"},
	{"leave a batch's last frame uncharged", "core/ledger/order.go", "(*Ledger).take)\n\tl.leaveFrame()", "(*Ledger).take)"},
	{"forget a dated id without a horizon", "core/ledger/dates.go", "l.horizon = max(l.horizon, d.nanos())", ""},
	{"leave a header's field free of its proposal", "protocol/wire/proposal.go", "shared := *h", "shared := *h\nshared.FileVersion = p.FileVersion"},
	{"leave a header's body free of its proposal", "core/witness/proposal.go", "b.Parsed.Hash() != b.Header.Body", "false"},
	{"store a header that is not signed", "core/witness/proposal.go", "case err != nil:", "case err != nil && false:"},
	{"echo the child of a rival's header", "core/witness/echo.go", "r.lastEcho != nil && !r.lastEcho.whole", "false"},
	{"echo again where the last process did", "core/witness/echo.go", "return b.Position.Rank(above) <= 0 ||", "return above.Index == forgotten && b.Position.Rank(above) <= 0 ||"},
	{"keep a replay without its header", "core/witness/replay.go", "w.Ledger.Abort()\n\t\tif", "r.run.End(b.Position)\nif"},
	{"store a header that the replay does not give", "core/witness/replay.go", "err = r.run.EndReplay(&b.Header)", "err = nil\nr.run.End(b.Position)"},
	{"wait for a header for ever", "core/witness/replay.go", "r.applied + headerWait +", "r.applied + time.Hour +"},
	{"let proposals excuse a silence", "core/witness/round.go", "b.came != 0 && b.checks > 0", "b.checks > 0"},
	{"count blame from a proposal", "core/witness/proposal.go", "*h, p, w.instant(),", "*h, p, b.proposedAt,"},
	{"count a hold from a rival proposal", "core/witness/proposal.go", "b.fixed = b.came", "b.fixed = max(b.proposedAt, b.fixed)\nif b.proposed == nil { b.fixed = b.came }"},
	{"date a batch by its proposal", "core/witness/proposal.go", "w.firstSeen(p)", "wire.WithSetting(b.began, w.env.Now())"},
	{"save a commit-if whatever its basis", "core/ledger/early.go", "return basis.Hash() == op.Hash", "return true"},
	{"take a refusal for an early commit's success", "core/session/early.go", "answer != wire.Stale && r.Records[0].Ticket != 0", "answer != wire.Stale"},
	{"keep the lock of a stale commit whose caller has gone", "core/session/early.go", "\t\ts.Release(r)\n", ""},
	{"invite early commits in an outage", "core/coordinator/early.go", "<= 2*t.slow()", ">= 0"},
	{"ask for receipts without an Update", "core/session/outbox.go", "s.wanting.count > 0", "true"},
	{keyed + "give up a place for a stale commit", "core/session/early.go", "\t\ts.tell(r)\n", "s.fail(r, ErrLost)\n"},
	{keyed + "run on a receipt that shows a spent id", "core/session/early.go", "rec.Version > 0", "false"},
	{keyed + "run on a receipt that continues nothing", "core/session/delivery.go", " && s.lastReceiptFollows()", ""},
	{keyed + "run on a receipt of another epoch", "core/session/evidence_receipt.go", "sameTerm(&r.Header, &s.header)", "true"},
	{keyed + "fail a deceived waiter in an outage", "core/session/patience.go", " || r.commitsEarly() && !r.AsOffered()", ""},
	{"skip the sync", "host/store/write.go", "g.file.Sync()", "error(nil)"},
	{"fill a segment with no blanks", "host/store/upcoming.go", "fillBlanks(s.blanks, g.salt, g.size)", "s.blanks"},
	{"leave a checkpoint when setting aside", "host/store/aside.go", ", withPrefix(files, checkpointPrefix))", ")"},
	{"set the newest file aside first", "host/store/aside.go", "for _, e := range moving {", "for _, e := range slices.Backward(moving) {"},
	{"set aside without syncs", "host/store/aside.go", ", d.Sync())", ")"},
	{"set intact evidence aside", "host/store/aside.go", "errors.Is(err, core.ErrDamaged) {", "err == nil || errors.Is(err, core.ErrDamaged) {"},
	{"leave a new value out of a supplement", "core/ledger/supplement.go", "changes[at] |= rewritten", "_ = at"},
	{"countersign before the write", "core/witness/round.go", "b.Position.Index > w.disk.index", "false"},
	{"countersign while recovering", "core/witness/round.go", "w.good() && w.disk.tip.Epoch == w.promise()", "w.disk.tip.Epoch == w.promise()"},
	{"trust any disk at start", "core/witness/standing.go", "case s.vouched:", "case !w.vote.Emptied:\ns.run = w.newRun()\nw.resume()\ncase s.vouched:"},
	{"trust a marker unconfirmed", "core/witness/standing.go", "answered(p) && p.Confirmed", "answered(p)"},
	{"trust a marker ahead of the disk", "core/witness/standing.go", "(w.Ledger.Has(m.tip) || m.tip.Index < w.Ledger.Settled().Index || w.Loading())", "true"},
	{"count a recovering view change as good", "core/witness/epoch.go", "Good: w.good(),", "Good: true,"},
	{"rank by index", "protocol/verify/batch.go", "return a.Tip.Rank(b.Tip)", "return int(a.Tip.Index) - int(b.Tip.Index)"},
	{"open on f view changes", "protocol/verify/batch.go", "good >= shard.Quorum() ||", "good >= shard.Quorum()-1 ||"},
	{"undo without the epoch guard", "core/witness/round.go", "switch b := w.next(); {", "if o := w.round.newView; o != nil && !w.Installing() && !w.Ledger.Has(o.Position) { w.Rewind(verify.Highest(o.Parsed.ViewChanges).Tip) }\nswitch b := w.next(); {"},
	{"reuse a boot nonce", "core/coordinator/coordinator.go", "wire.Run(env.Rand() | 1)", "1"},
	{"take an express step beside another ticket", "core/ledger/express.go", "h.sure && h.guess.queue != 0 || ", ""},
	{"give a lone request no lease", "core/ledger/lone.go", "m.lone.Len() + m.firm.Len()", "m.firm.Len()"},
	{"hide lone requests from an expiry or a checkpoint", "core/ledger/lone.go", "range m.lone.Sorted() {", "range m.lone.Sorted()[:0] {"},
	{"save a lone commit that the rules refuse", "core/ledger/express.go", " || !l.mayCommitLone(s, op, records)", ""},
	{"expire on one notice", "core/ledger/session.go", "len(witnesses[silent]) < l.file.Shards[l.shard].Quorum()", "false"},
	{"expire on one notice", "core/coordinator/term.go", "agree[silent] == c.shard.Quorum()", "true"},
	{"expire on a void notice", "core/ledger/session.go", "s.stamp.Renewed == silent.Renewed && ", ""},
	{"give notice without allowing for drift", "core/lease/lease.go", "start + t.lease + t.lease/100", "start + t.lease - t.lease/8"},
	{"trust a lease from the reply's arrival", "core/session/delivery.go", "s.renew(f.at)", "s.renew(s.now)"},
	{"count a respite that may follow a notice", "core/session/respite.go", "!unchanged && noticedBy >= max(r.until[m.Witness], r.renewed+s.Lease)", "!unchanged && noticedBy > s.now"},
	{"forget notices in a restart", "core/witness/standing.go", "s.notices = s.found.notices", "s.notices = 0"},
	{"forget the time of a notice", "core/witness/expiry.go", "w.standing.noticedAt = w.env.Now(); ", ""},
	{"trust the respites of a minority", "core/session/respite.go", "len(ends)-shard.Quorum()", "len(ends)-shard.Quorum()+1"},
	{"forget respites in a restart", "core/witness/standing.go", "Inherit(s.found.sinceRespite)", "Inherit(time.Hour)"},
	{"forget respites in a reboot", "core/lease/lease.go", "inherited: now", "inherited: now - time.Hour"},
	{"trust a frame that renewed nothing", "core/session/delivery.go", "f.Number == last.Renewed", "f.Number == last.Frame"},
	{"accept a gap in parts", "core/session/delivery.go", "if first.Seq > s.stamp.Seq+1 {", "if first.Seq > s.stamp.Seq+1 {\ns.stamp.Seq, s.hash = first.Seq-1, first.Prev\n} else if false {"},
	{"act on a receipt", "core/session/delivery.go", "case len(d.Certificate.Signers) == 0:", "case len(d.Certificate.Signers) == 0 && len(s.frames) > 0 && parts[len(parts)-1].Frame >= s.frames[0].Number:"},
	{"call an unknown outcome failed", "core/session/request.go", "cause = unknown{cause}", ""},
	{"forget a session without raising the floor", "core/ledger/roster.go", "l.floor = max(l.floor, s.start.Cited+1)", ""},
	{"never ask for an epoch", "core/witness/gossip.go", "Asks: w.asks(),", ""},
	{"keep every echo", "core/witness/round.go", "delete(r.echoes, b.name)", ""},
	{"keep every echo", "core/witness/echo.go", "return t.Epoch < w.promise() || t.Rank(tip) <= 0", "return t.Rank(tip) < -1"},

	{keyed + "name a session by its short id", "protocol/wire/session.go", `*(*sig.Hash)(s[8:]) = digest("lockledger/2/session", sig.Hash{}, o.Code)`, ""},
	{keyed + "name a session by its short id", "core/session/delivery.go", " || !s.own(&last.Stamp)", ""},
	{keyed + "believe a gateway's respite", "core/session/respite.go", "!s.Signer.Told(", "false && !s.Signer.Told("},
	{keyed + "heed a plea that a gateway has kept back", "core/lease/respite.go", "r.settledBy(m.Batch, now)+atMost(m.Since)", "now"},
	{keyed + "cite another shard's batch on a gateway's word", "core/session/gateways.go", "m.Header.Shard != s.Shard", "false"},
	{keyed + "hold no batch for a bundle", "core/hold/hold.go", "o.holds = s.mayWrite &&", "o.holds = !o.IsBundle() && s.mayWrite &&"},
	{keyed + "stamp a bundle unchecked", "core/coordinator/intake.go", "a.IsBundle() && !a.sound()", "false"},
	{keyed + "blame the leader for a gateway's reply", "core/session/evidence.go", "case from.Role == core.Via:", "case false:"},
	{keyed + "run an unsigned frame", "core/ledger/unsigned.go", " && !wire.SignedFrames.In(rules)", ""},
	{keyed + "count a lease from a frame that a gateway has kept back", "core/lease/dated.go", "t.since - t.early", "t.since"},
	{keyed + "let any key sign a session's later frames", "core/ledger/frames.go", "case f.Key != s.start.Signer:", "case false:"},
	{keyed + "let any key follow a frame in its batch", "protocol/wire/frame.go", " && f.Key == next.Key", ""},
	{keyed + "let any key's pin abort a home", "core/ledger/fact.go", " && s.mayOwn(question, min(rules, l.rules))", ""},
	{keyed + "end a pin by any home's outcome", "core/ledger/fact.go", " || req.cross.home != f.Home", ""},
	{keyed + "check any key's orders", "core/ledger/orders.go", "case !by.start.Role.May(cluster.Operator):", "case false:"},
	{keyed + "go on checking after a false order", "core/ledger/orders.go", "l.bar(by)", ""},
	{keyed + "date an id by the age that its batch began with", "core/ledger/once.go", "l.unmarkedBatch <= s.Position.Index", "s.Position.Index != 0"},

	{busy + "strike off a batch that a peer still lists", "core/witness/signatures.go", "stored && !slices.Contains(s.Unchecked, u.Index)", "stored"},

	{across + "expire a pin", "core/ledger/session.go", "if !req.pinned() {", "if true {"},
	{across + "commit with an aborted pin", "core/ledger/fact.go", "l.abort(s, home.Op, pin)", "_ = s"},
	{across + "close a pin whose commit is refused", "core/ledger/ops.go", "return l.abandon(s, op.Number) //", "l.close(req, released, nil)\nreturn 0 //"},
	{across + "never restate", "core/ledger/apply.go", "l.restate()", ""},
	{across + "release a pin when its lease is lost", "core/session/across.go", "r.isPin() && r.granted", "false"},
	{across + "forget before every pin is written", "core/span/span.go", "r.all(func(l *leg) bool { return l.saved })", "true"},
	{across + "ignore what a step cites", "core/ledger/cut.go", "add(s.cites, id)", "add(s.cites[:0], id)"},
	{across + "post to a lower shard than a pin's", "core/span/span.go", "slices.Compact(shards); posts", "slices.Compact(shards); posts && false"},
	{across + "give up a post's place while its home is slow", "core/span/locking.go", "r.inOrder = true\n\tdefault:", "r.giveBack(1)\n\tdefault:"},
	{across + "take a post's pins while its home is silent", "core/span/locking.go", "r.inOrder = true\n\tdefault:", "default:"},
	{across + "give up a post's place in an outage", "core/session/lease.go", "!r.awaitsPost() && ", ""},
	{across + "give up a post's place for lack of room", "core/ledger/posts.go", "home := l.homeFor(s, plan.Post)", "home := l.homeFor(s, plan.Post)\nif !l.takesRoomFor(home, plan.Post.Legs) { l.result.Writes = nil; return }"},
	{across + "answer full before a post's conditions", "core/span/span.go", "r.post.sendInVain(err)", "r.release(err)"},
	{across + "run a post with an aborted pin", "core/ledger/posts.go", " || home.barredFrom(p.Legs)", ""},
	{across + "post though a pin's condition has failed", "core/span/post.go", "uint16(claims[result.Claim]-result.Claim+1)", "0"},
	{across + "save as refused a post that is invalid", "core/span/post.go", "result.Verdict.Refused()", "true"},
	{across + "ask no higher home again", "core/ledger/orphans.go", "range uint16(len(l.file.Shards)) {", "range l.shard {"},
	{across + "refuse a post in a freeze", "core/ledger/ops.go", " && !l.continues(s, op)", ""},
	{across + "leave a cut incomplete", "core/ledger/cut.go", "ledgers[f.To()].unpin(f)", "_ = f"},

	{changing + "take an order of a lower version", "core/members/orders.go", "!o.replaces(c.orderID(), last.decided())", "o.id == c.orderID()"},
	{changing + "take an order for another file", "core/members/orders.go", "f.Succeeds(c.file)", "error(nil)"},
	{changing + "stop without the newcomers", "core/members/readiness.go", "case c.lists(c.file, n.Key):", "case true:"},
	{changing + "wait for no other shard", "core/members/shards.go", "(prepared|stuck)>>shard&1 == 0", "(prepared|stuck)>>shard&1 == 2"},
	{changing + "count on a hung disk", "core/members/readiness.go", " && c.env.keepsUp(c.order().taken)", ""},
	{changing + "try no new address", "core/members/readiness.go", "len(untried) > 0", "false"},
	{changing + "flag a newcomer's disk", "core/members/readiness.go", "witness.VoteAt(0, false)", "witness.VoteAt(0, true)"},
	{changing + "countersign above the stop", "core/witness/round.go", "b.Position.Index >= w.Ledger.Stop()", "b.Position.Index == w.Ledger.Stop()"},
	{changing + "store a stop with content", "core/witness/stop.go", "return body.Hash() != bare.Hash()", "return body.Hash() != bare.Hash() && false"},
	{changing + "cross without the stop", "core/members/crossing.go", " && c.learner.Arrived()", ""},
	{changing + "trust a process that the stop does not list", "core/members/crossing.go", "Good: listed", "Good: true"},
	{changing + "take the evidence away", "core/members/crossing.go", "c.loadBequest()", ""},
	{changing + "tell nobody", "core/members/gossip.go", "c.tell(to, p.Set)", ""},
	{changing + "ignore a relay after leaving", "core/members/messages.go", "m.Overdue && c.hasLeft()", "false"},
	{changing + "ignore the fence", "core/members/members.go", "own.Set() > f.Set() && own.Includes(f)", "own == nil"},
	{changing + "fence before the new set works", "core/members/fence.go", "if c.Established() {", "if true {"},
	{changing + "give respites after the stop", "core/witness/respite.go", "case !w.hasOwnStop():", "case true:"},
	{changing + "check outcomes by the shard's own file", "core/members/orders.go", "case !c.order().decided():", "case true:"},
}

// These start the name of a mutant that needs requests across shards, busy clients, a coordinator with client keys, or changes of the cluster file.
const across, busy, keyed, changing = "across shards, ", "when busy, ", "against keys, ", "in a change, "

// overlay writes the changed files, and returns the argument for go test -overlay.
func overlay(t *testing.T, name string) string {
	write := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "overlay.go")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replace := map[string]string{}
	for _, m := range mutants {
		if m.name != name {
			continue
		}
		path := filepath.Join("..", "..", m.file)
		honest, err := os.ReadFile(path)
		if n := strings.Count(string(honest), m.honest); n != 1 {
			t.Fatalf("%s has %q %d times (%v)", m.file, m.honest, n, err)
		}
		replace[path] = write([]byte(strings.Replace(string(honest), m.honest, m.broken, 1)))
	}
	content, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	return write(content)
}

// fails runs go test on the files of an overlay, if any, and returns the first scenario or seed that failed.
func fails(t *testing.T, overlay string, args ...string) string {
	t.Helper()
	const quickly = "-gcflags=github.com/lockledger/lockledger/...=-l -dwarf=false" // compiling is most of a mutant's cost
	out, err := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-timeout=0", quickly, "-overlay=" + overlay}, args...)...).CombinedOutput()
	if err == nil {
		return ""
	}
	pattern := `--- FAIL: (\w+)`
	if args[0] == "." {
		pattern = `seed (\d+): |never happened` // the latter, of a search that found nothing, is no catch
	}
	found := regexp.MustCompile(pattern).FindSubmatch(out)
	if found == nil {
		t.Fatalf("%v:\n%.1000s", err, out)
	}
	return string(found[1])
}

func scenariosFor(mutant string) string {
	if strings.HasPrefix(mutant, keyed) {
		return "../liar"
	}
	return "./scenarios"
}

// retry is fails for one scenario or seed.
func retry(t *testing.T, overlay, name, catch string) string {
	t.Helper()
	if strings.HasPrefix(catch, "Test") {
		return fails(t, overlay, scenariosFor(name), "-run", "^"+catch+"$")
	}
	return fails(t, overlay, ".", "-run", "TestRandomRuns$", "-first", catch, "-seeds", "1")
}

// search tries the scenarios first, since any change to the cores makes another run of a seed.
func search(t *testing.T, overlay, name string) string {
	t.Helper()
	if strings.HasPrefix(name, keyed) { // random runs seldom last the minutes that some of these take
		return fails(t, overlay, scenariosFor(name), "-failfast", "-run", "Double|OtherKey|Acknowledged|AnotherLife|AnOld|Naming|FalseOrders|Hoarded|Harmless|Gateway|Carried")
	}
	if catch := fails(t, overlay, scenariosFor(name), "-failfast", "-run", "."); catch != "" {
		return catch
	}
	from := *first
	for prefix, kind := range map[string]uint64{across: sim.AcrossSeeds, busy: sim.BusySeeds, changing: sim.ChangeSeeds} {
		if strings.HasPrefix(name, prefix) {
			from += kind
		}
	}
	return fails(t, overlay, ".", "-run", "TestRandomRuns$", "-failures", "1",
		"-first", strconv.FormatUint(from, 10), "-seeds", strconv.FormatUint(cmp.Or(*seeds, 3000), 10))
}

func TestMutantsAreCaught(t *testing.T) {
	if !*mutate {
		t.Skip("takes minutes; run with -mutate")
	}
	var mu sync.Mutex
	catches := map[string]string{}
	text, err := os.ReadFile(catchesFile)
	if err := errors.Join(err, json.Unmarshal(text, &catches)); err != nil {
		t.Fatal(err)
	}
	for _, m := range slices.CompactFunc(slices.Clone(mutants), func(a, b mutant) bool { return a.name == b.name }) {
		catch := catches[m.name]
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			broken := overlay(t, m.name)
			if catch == "" || retry(t, broken, m.name, catch) == "" {
				if catch = search(t, broken, m.name); catch == "" {
					t.Fatal("not caught")
				}
				t.Log("it took a search, which -remember saves the next run")
			}
			if retry(t, "", m.name, catch) != "" {
				t.Fatalf("%s fails without the mutant too", catch)
			}
			t.Log("caught by", catch)
			if *remember {
				mu.Lock()
				defer mu.Unlock()
				catches[m.name] = catch
				text, err := json.MarshalIndent(catches, "", "  ")
				if err := errors.Join(err, os.WriteFile(catchesFile, append(text, '\n'), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// A small machine does not run the mutants, and they must not rot unseen.
func TestMutantsStillApply(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) { overlay(t, m.name) })
	}
}
