package format1

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const evidenceMagic = "lockledger/1/evidence\n"

// IsEvidence reports whether b claims to be a piece of evidence of format 1.
func IsEvidence(b []byte) bool { return bytes.HasPrefix(b, []byte(evidenceMagic)) }

var (
	errUnsigned = errors.New("a signature that it rests on is false")
	errNoCheat  = errors.New("what it shows breaks no rule")
)

// The forms of a piece. The first four are proofs.
const (
	formFork = iota + 1
	formDelivery
	formBatch
	formGrant
	formFinding
	formReport
)

type exhibit interface {
	codec.Format
	verdict(*cluster.File) (*Verdict, error)
}

// Verdict is what a piece that verifies shows.
type Verdict struct {
	ID     string
	Kind   string // proof, finding or report
	Charge string
	Shard  uint16
	Epoch  uint64
	// Accused is a coordinator's key, and Coordinator its name.
	Accused          sig.PublicKey
	Coordinator      string
	Batch            uint64
	Record           string
	Deposes          bool
	Signers          []string
	Summary, RestsOn string
}

func parseEvidence(f *cluster.File, b []byte) (e exhibit, err error) {
	err = open(f, b, evidenceMagic, func(c *codec.Coder) {
		forms := []exhibit{formFork: new(fork), new(delivery), new(batch), new(badGrant), new(finding), new(report)}
		var form uint8
		codec.U8(c, &form)
		if c.Require(form > 0 && int(form) < len(forms), "unknown form"); c.Err() == nil {
			e = forms[form]
			e.Code(c)
		}
	})
	return e, err
}

func encodeEvidence(f *cluster.File, form uint8, e exhibit) []byte {
	return codec.Append(slices.Concat([]byte(evidenceMagic), f.ID[:], []byte{form}), e)
}

// CheckEvidence says what a piece shows, or why it shows nothing.
func CheckEvidence(f *cluster.File, b []byte) (*Verdict, error) {
	e, err := parseEvidence(f, b)
	if err != nil {
		return nil, err
	}
	return e.verdict(f)
}

// JoinEvidence returns one piece for each accusation. Witnesses kept each testimony
// apart, and here those of one finding become a piece that shows whether it deposes.
// A piece that does not verify, as when its coordinator has left the file, stays as it is.
func JoinEvidence(f *cluster.File, pieces [][]byte) (joined [][]byte) {
	places := map[string]int{}
	for _, piece := range pieces {
		id := string(piece)
		v, err := CheckEvidence(f, piece)
		if err == nil {
			id = v.ID
		}
		at, known := places[id]
		if !known {
			places[id], joined = len(joined), append(joined, piece)
		} else if err == nil && v.Kind == "finding" {
			joined[at] = joinFindings(f, joined[at], piece)
		}
	}
	return joined
}

func joinFindings(f *cluster.File, pieces ...[]byte) []byte {
	var all finding
	for _, piece := range pieces {
		e, _ := parseEvidence(f, piece)
		if one, ok := e.(*finding); ok {
			all.claim, all.testimonies = one.claim, append(all.testimonies, one.testimonies...)
		}
	}
	slices.SortStableFunc(all.testimonies, func(a, b testimony) int { return cmp.Compare(a.witness, b.witness) })
	all.testimonies = slices.CompactFunc(all.testimonies, func(a, b testimony) bool { return a.witness == b.witness })
	return encodeEvidence(f, formFinding, &all)
}

// Charges are numbered from these, by the kind of evidence that makes them.
const (
	findingCharges = 1
	reportCharges  = 32
	proofCharges   = 64
)

var charges = []string{
	findingCharges: "wrong-result", "wrong-frame", "wrong-batch", "withheld-frame", "withheld-expiry", "late-writes", "usurped", "withheld-outcome",
	reportCharges: "bad-reply", "wrong-reply", "kept-back", "void-receipt", "overtaken",
	proofCharges: "fork", "jumped-queue", "passed-over", "conflict", "stale-value", "false-certificate", "false-entry", "false-delivery",
	"reordered", "forged-frame", "forged-notice", "forged-outcome", "false-opening", "false-batch",
}

// Charges names the charges by number. Unused numbers have no name.
func Charges() []string { return slices.Clone(charges) }

// accusation is what a piece holds against whom.
type accusation struct {
	charge  uint8
	shard   uint16
	epoch   uint64
	accused sig.PublicKey
}

func (a *accusation) code(c *codec.Coder) {
	codec.U8(c, &a.charge)
	codec.U16(c, &a.shard)
	codec.U64(c, &a.epoch)
	c.Fixed(a.accused[:])
}

func (a *accusation) within(first, end uint8) bool {
	return a.charge >= first && a.charge < end && charges[a.charge] != ""
}

func (h *Header) accuse(charge uint8) accusation {
	return accusation{charge, h.Shard, h.Epoch, h.Leader}
}

// verdict starts one. The deed completes "The coordinator ...".
func (a *accusation) verdict(f *cluster.File, kind string, h *Header, record []byte, deed string, reporter ...byte) (*Verdict, error) {
	n := f.Coordinator(a.accused)
	if n < 0 || int(a.shard) >= len(f.Shards) {
		return nil, errors.New("it names a coordinator or shard that the cluster does not have")
	}
	id := digest("accusation", f, func(c *codec.Coder) {
		a.code(c)
		c.Fixed(reporter)
	})
	v := &Verdict{
		ID: id.String()[:16], Kind: kind, Charge: charges[a.charge], Shard: a.shard, Epoch: a.epoch,
		Accused: a.accused, Coordinator: f.Coordinators[n].Name, Record: string(record),
	}
	place := fmt.Sprintf("shard %d, epoch %d", a.shard, a.epoch)
	if h != nil {
		v.Batch, place = h.Index, fmt.Sprintf("%s, batch %d", place, h.Index)
	}
	v.Summary = fmt.Sprintf("%s %s (%s).", v.Coordinator, deed, place)
	return v, nil
}

// account is the particulars that a witness or a worker gave.
type account struct {
	header  *Header
	session SessionID
	number  uint64
	record  []byte
	delay   time.Duration
}

func (a *account) code(c *codec.Coder) {
	codec.Optional(c, &a.header, (*Header).code)
	codec.U64(c, &a.session)
	codec.U64(c, &a.number)
	c.Bytes(&a.record)
	codec.U64(c, &a.delay)
	c.Require(len(a.record) <= maxName, "name too long")
}

func (a *account) bearsOn(f *cluster.File, claim accusation) bool {
	return a.header == nil || a.header.accuse(claim.charge) == claim && a.header.check(f) == nil
}

// deeds take an account's session, number, record and delay.
var deeds = map[string]string{
	"wrong-result":     "signed a batch whose entries are not those that the lock rules give for its body",
	"wrong-frame":      "stamped frame NUMBER of session SESSION, which was replayed or out of turn",
	"wrong-batch":      "sent a batch that cannot follow the log",
	"withheld-frame":   "left frame NUMBER of session SESSION unstamped for DELAY after witnesses had handed it over, and went on with later batches",
	"withheld-expiry":  "let session SESSION keep its locks for DELAY after a majority of witnesses had found it silent",
	"late-writes":      "kept stamping requests to write behind requests sent at least DELAY later, while it stamped the same workers' other frames in time; the last was ON",
	"usurped":          "signed a header in an epoch that another coordinator leads",
	"withheld-outcome": "left another shard's certified word on a transfer, from that shard's batch NUMBER, unstamped for DELAY",
	"bad-reply":        "sent session SESSION a reply ON that fails its checks",
	"wrong-reply":      "sent session SESSION a certified reply ON that does not fit what it had asked for and been given",
	"kept-back":        "sent session SESSION later entries without those before them",
	"void-receipt":     "gave session SESSION a receipt for ticket NUMBER ON that the certified log does not have",
	"overtaken":        "stamped session SESSION's request to write ON, ticket NUMBER, behind a request sent DELAY later",
}

func (a *account) deed(charge uint8) string {
	on := ""
	if len(a.record) > 0 {
		on = fmt.Sprintf(" on %q", a.record)
	}
	return strings.NewReplacer("SESSION", a.session.String(), "NUMBER", fmt.Sprint(a.number), " ON", on,
		"DELAY", a.delay.Round(time.Millisecond).String()).Replace(deeds[charges[charge]])
}

type finding struct {
	claim       accusation
	testimonies []testimony
}

type testimony struct {
	witness uint8
	account
	signature sig.Signature
}

func (e *finding) Code(c *codec.Coder) {
	e.claim.code(c)
	codec.List(c, &e.testimonies, func(t *testimony, c *codec.Coder) {
		codec.U8(c, &t.witness)
		t.code(c)
		c.Fixed(t.signature[:])
	})
	c.Require(e.claim.within(findingCharges, reportCharges), "not a finding's charge")
	c.Require(len(e.testimonies) > 0, "no witness")
}

func (e *finding) verdict(f *cluster.File) (*Verdict, error) {
	first := &e.testimonies[0]
	v, err := e.claim.verdict(f, "finding", first.header, first.record, first.deed(e.claim.charge))
	if err != nil {
		return nil, err
	}
	shard := &f.Shards[e.claim.shard]
	for i, t := range e.testimonies {
		signed := digest("finding", f, func(c *codec.Coder) {
			e.claim.code(c)
			codec.U8(c, &t.witness)
			t.code(c)
		})
		if i > 0 && e.testimonies[i-1].witness >= t.witness || !byWitness(f, e.claim.shard, t.witness, signed, t.signature) || !t.bearsOn(f, e.claim) {
			return nil, errUnsigned
		}
		v.Signers = append(v.Signers, shard.Witnesses[t.witness].Name)
	}
	v.Deposes = len(v.Signers) >= shard.Quorum()
	v.RestsOn = fmt.Sprintf("the word of %d of the %d witnesses (%s); %d depose a coordinator.",
		len(v.Signers), len(shard.Witnesses), strings.Join(v.Signers, ", "), shard.Quorum())
	return v, nil
}

type report struct {
	claim  accusation
	worker cluster.Credential
	account
	received  []byte
	signature sig.Signature
}

func (e *report) signed(c *codec.Coder) {
	e.claim.code(c)
	c.Fixed(e.worker.Key[:])
	codec.U8(c, &e.worker.Role)
	c.Fixed(e.worker.Signature[:])
	e.code(c)
	c.Bytes(&e.received)
	c.Require(e.claim.within(reportCharges, proofCharges), "not a report's charge")
	c.Require(e.worker.Role.May(cluster.Reader), "not a client's role")
	c.Require(len(e.received) <= 64<<10, "enclosure too large")
}

func (e *report) Code(c *codec.Coder) {
	e.signed(c)
	c.Fixed(e.signature[:])
}

func (e *report) verdict(f *cluster.File) (*Verdict, error) {
	if !f.Enrolled(e.worker) || !sig.Verify(e.worker.Key, digest("report", f, e.signed), e.signature) || !e.bearsOn(f, e.claim) {
		return nil, errUnsigned
	}
	v, err := e.claim.verdict(f, "report", e.header, e.record, e.deed(e.claim.charge), e.worker.Key[:]...)
	if err != nil {
		return nil, err
	}
	v.Signers, v.Summary = []string{e.worker.Key.String()}, "A worker says that "+v.Summary
	v.RestsOn = fmt.Sprintf("the word of one %v, with the key %v. It convicts nobody.", e.worker.Role, e.worker.Key)
	return v, nil
}
