package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

const (
	maxMessage = stream.MaxCall
	// grpcFraming comes before a message.
	grpcFraming = 5
	// A body up to smallBody always gets in, so that no flood can stop a renewal.
	smallBody = 16 << 10
	// intakeRoom is shared by all larger bodies, until they are decoded.
	intakeRoom = 64 << 20
	// decoders is how many large or compressed bodies are expanded at once.
	decoders = 4
)

// transferTimeout takes room back from a caller that stops halfway.
var transferTimeout = 30 * time.Second

var (
	errLargeBody = fmt.Errorf("%w: a request is at most %d MiB", lockledger.ErrTooLarge, maxMessage>>20)
	errNoRoom    = fmt.Errorf("%w: it is reading %d MiB of other requests", errFull, intakeRoom>>20)
)

// intake bounds the memory of the requests that are not yet decoded.
type intake struct{ room, decoders *semaphore.Weighted }

func newIntake() *intake {
	return &intake{semaphore.NewWeighted(intakeRoom), semaphore.NewWeighted(decoders)}
}

// admit reads a request whole before next sees it.
func (in *intake) admit(next http.Handler, refuse refuser) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		u := &upload{intake: in}
		defer u.release()
		if err := u.receive(w, r); err != nil {
			u.release()
			_, _ = io.Copy(io.Discard, r.Body) // many callers read no reply until they have sent everything
			refuse(w, r, err)
			return
		}
		r = r.WithContext(context.WithValue(r.Context(), uploadKey{}, u))
		r.Body = io.NopCloser(&u.body)
		next.ServeHTTP(w, r)
	})
}

type uploadKey struct{}

// decoded gives back what a call's request took, since the call may now wait for long.
func decoded(ctx context.Context) { ctx.Value(uploadKey{}).(*upload).release() }

// upload is one request's body, and its share of the intake.
type upload struct {
	*intake
	body     bytes.Buffer
	reserved int64
	decoding bool
}

func (u *upload) release() {
	if u.reserved > 0 {
		u.room.Release(u.reserved)
	}
	if u.decoding {
		u.decoders.Release(1)
	}
	*u = upload{intake: u.intake}
}

func (u *upload) receive(w http.ResponseWriter, r *http.Request) error {
	if err := checkFiles(r); err != nil {
		return err
	}
	if _, err := u.body.ReadFrom(io.LimitReader(r.Body, smallBody+1)); err != nil {
		return err
	}
	if u.body.Len() > smallBody {
		if err := u.receiveRest(w, r); err != nil {
			return err
		}
	} else if r.Header.Get("Content-Encoding")+r.Header.Get("Grpc-Encoding") == "" {
		return nil
	}
	err := u.decoders.Acquire(r.Context(), 1)
	u.decoding = err == nil
	return err
}

func (u *upload) receiveRest(w http.ResponseWriter, r *http.Request) error {
	size := r.ContentLength
	if size < 0 && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
		size = grpcFraming + int64(binary.BigEndian.Uint32(u.body.Bytes()[1:]))
	} else if size < 0 {
		size = maxMessage
	}
	if size > grpcFraming+maxMessage {
		return errLargeBody
	}
	if !u.reserve(r, size) {
		return errNoRoom
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(transferTimeout)) // fails only on a closed connection
	if _, err := u.body.ReadFrom(io.LimitReader(r.Body, size+1-int64(u.body.Len()))); err != nil {
		return err
	}
	if int64(u.body.Len()) > size {
		return errLargeBody
	}
	return control.SetReadDeadline(time.Time{})
}

// reserve takes room for the whole body at once, or many could fill it with their first halves.
func (u *upload) reserve(r *http.Request, size int64) (ok bool) {
	if r.ProtoMajor == 1 {
		ctx, cancel := context.WithTimeout(r.Context(), transferTimeout)
		defer cancel()
		ok = u.room.Acquire(ctx, size) == nil
	} else {
		// To wait would fill the connection's window with unread bytes, and stop every call on it.
		ok = u.room.TryAcquire(size)
	}
	if ok {
		u.reserved = size
		u.body.Grow(int(size))
	}
	return ok
}
