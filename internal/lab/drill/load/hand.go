package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	versions "github.com/lockledger/lockledger/internal/protocol/job"
)

// hand makes one job's calls, and notes their results in the job. It returns
// only the errors that the job did not ask for.
type hand interface {
	acquire(ctx context.Context, job *history.Job, try bool, cancelAfter time.Duration) error
	holding() bool
	end(ctx context.Context, job *history.Job, commit bool) error
}

// localHand calls a client in this process.
type localHand struct {
	client *lockledger.Client
	prefix string
	names  []string
	grant  *lockledger.Grant
}

func (h *localHand) acquire(ctx context.Context, job *history.Job, try bool, cancelAfter time.Duration) error {
	ctx, cancel := withPatience(ctx, cancelAfter)
	defer cancel()
	call := h.client.Acquire
	if try {
		call = h.client.TryAcquire
	}
	var err error
	h.grant, err = call(ctx, h.request(job)...)
	switch {
	case err == nil:
		job.Answer = history.Granted
		for i, name := range h.names {
			note(&job.Locks[i], h.grant.Token(name), h.grant.Version(name), h.grant.Value(name))
		}
	case job.Once != 0 && errors.Is(err, lockledger.ErrAlreadyCommitted):
		job.Answer = history.AlreadyCommitted
	case try && errors.Is(err, lockledger.ErrBusy):
		job.Answer = history.Busy
	case cancelAfter > 0 && ctx.Err() != nil:
		job.Answer = history.Cancelled
	default:
		job.Answer = history.Refused
		noteDue(job, cancelAfter, err)
		return err
	}
	return nil
}

// note enters what a job found in a record.
func note(l *history.Lock, token, version uint64, value []byte) {
	l.Token, version = token, versions.Written(version)
	if l.Sum {
		l.ReadHeldSum(value, version)
	} else {
		l.Version, l.Read = version, decode(l.Record, value)
	}
}

func onceID(prefix string, id uint64) lockledger.Lock {
	return lockledger.Once(prefix + "/" + strconv.FormatUint(id, 16))
}

func (h *localHand) request(job *history.Job) []lockledger.Lock {
	h.names = make([]string, len(job.Locks))
	locks := make([]lockledger.Lock, len(job.Locks), len(job.Locks)+1)
	for i, l := range job.Locks {
		h.names[i] = recordName(h.prefix, l.Record)
		if l.Exclusive {
			locks[i] = lockledger.Exclusive(h.names[i])
		} else {
			locks[i] = lockledger.Shared(h.names[i])
		}
	}
	if job.Once != 0 {
		locks = append(locks, onceID(h.prefix, job.Once))
	}
	return locks
}

func recordName(prefix string, record uint32) string { return prefix + "/" + strconv.Itoa(int(record)) }

func (h *localHand) holding() bool {
	select {
	case <-h.grant.Lost():
		return false
	default:
		return true
	}
}

func (h *localHand) end(ctx context.Context, job *history.Job, commit bool) error {
	if !commit {
		err := h.grant.Release(ctx)
		job.End = history.Released
		if err != nil {
			job.End = history.ReleaseFailed
		}
		return err
	}
	for i, l := range job.Locks {
		switch {
		case l.Deletes:
			h.grant.Delete(h.names[i])
		case l.Writes && l.Sum:
			h.grant.Set(h.names[i], l.SumText())
		case l.Writes:
			h.grant.Set(h.names[i], encode(l.Record, history.Value{Writer: job.ID, Balance: l.Balance}))
		}
	}
	err := h.grant.Commit(ctx)
	switch {
	case err == nil:
		job.End = history.Committed
		return nil
	case errors.Is(err, lockledger.ErrUnknownOutcome):
		job.End = history.CommitUnknown
	default:
		job.End = history.CommitFailed
	}
	// As a caller's deferred Release would. Commit's error is the one that counts.
	_ = h.grant.Release(ctx)
	return err
}

const valueBytes = 128

// encode fills the value with the writer and the record, so that bytes from
// any other value are noticed wherever they land.
func encode(record uint32, v history.Value) []byte {
	b := make([]byte, 0, valueBytes)
	b = binary.BigEndian.AppendUint64(b, v.Writer)
	b = binary.BigEndian.AppendUint64(b, uint64(v.Balance))
	for len(b) < valueBytes {
		b = binary.BigEndian.AppendUint64(b, v.Writer<<32^uint64(record)+uint64(len(b)))
	}
	return b
}

func decode(record uint32, b []byte) history.Value {
	if b == nil {
		return history.Value{}
	}
	if len(b) == valueBytes {
		v := history.Value{Writer: binary.BigEndian.Uint64(b), Balance: int64(binary.BigEndian.Uint64(b[8:]))}
		if bytes.Equal(b, encode(record, v)) {
			return v
		}
	}
	return history.Value{Writer: history.Garbled}
}
