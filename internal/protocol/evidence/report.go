package evidence

import (
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// MaxReceived bounds what a report encloses.
const MaxReceived = 64 << 10

// Report is one worker's word. It is recorded, and deposes nobody: a failover,
// a slow network or a faulty worker can bring one about.
type Report struct {
	Accusation Accusation
	Worker     cluster.Credential
	Particulars
	// Received is the encoded delivery, or a call's nonce and proof; or nothing if that is too large. It is
	// there for a person to study; a check only ties it to the worker.
	Received  []byte
	Signature sig.Signature
}

// NewReport signs a report about d.
func NewReport(worker *cluster.Member, accusation Accusation, a Particulars, d *wire.Delivery) *Report {
	a.Cite(worker.File, accusation, d.Header)
	return SignReport(worker, accusation, a, codec.Append(nil, d))
}

// SignReport signs a report about any bytes.
func SignReport(worker *cluster.Member, accusation Accusation, a Particulars, received []byte) *Report {
	e := &Report{Accusation: accusation, Worker: worker.Current().Credential, Particulars: a}
	if len(received) <= MaxReceived {
		e.Received = received
	}
	e.Signature = worker.Key.Sign(e.digest(worker.File))
	return e
}

// unsigned is a Report without its signature.
type unsigned Report

func (e *unsigned) Code(c *codec.Coder) {
	e.Accusation.Code(c)
	c.Fixed(e.Worker.Key[:])
	cluster.CodeRole(c, &e.Worker.Role, &e.Worker.Rights)
	c.Fixed(e.Worker.Signature[:])
	e.Particulars.Code(c)
	c.Bytes(&e.Received)
	c.Require(e.Accusation.Charge >= BadReply && e.Accusation.Charge < endReports, "not a report's charge")
	c.Require(e.Worker.Role.IsClient(), "not a client's role")
	c.Require(len(e.Received) <= MaxReceived, "enclosure too large")
}

// Code implements codec.Format.
func (e *Report) Code(c *codec.Coder) {
	(*unsigned)(e).Code(c)
	c.Fixed(e.Signature[:])
}

func (e *Report) digest(f *cluster.File) sig.Hash {
	return sig.Digest("lockledger/2/report", f.ID, codec.Append(nil, (*unsigned)(e)))
}

func (e *Report) epoch() wire.Epoch { return e.Accusation.Epoch }

func (e *Report) check(f *cluster.File) (*Verdict, error) {
	if !f.Enrolled(e.Worker) || !sig.Verify(e.Worker.Key, e.digest(f), e.Signature) || !e.bearsOn(f, e.Accusation) {
		return nil, ErrUnsigned
	}
	v, err := verdict(f, e.Accusation, e.Header, e.deed(e.Accusation.Charge), e.Worker.Key[:]...)
	if err != nil {
		return nil, err
	}
	v.Record, v.Signers = string(e.Record), []string{e.Worker.Key.String()}
	v.Summary = "A worker says that " + v.Summary
	v.RestsOn = fmt.Sprintf("the word of one %v, with the key %v. It convicts nobody.", e.Worker.Role, e.Worker.Key)
	return v, nil
}
