package agent

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"
)

// replyRoom is shared by the replies over smallBody, from before they are encoded until they are sent.
// One that is larger takes all of it.
var replyRoom int64 = 64 << 20

var errUnread = fmt.Errorf("%w: callers have not read %d MiB of replies", errFull, replyRoom>>20)

// replies bounds the memory of the replies that callers have not yet read. Reads have a room of their
// own, so that a slow reader holds up no writer.
type replies struct{ reads, others *semaphore.Weighted }

func newReplies() *replies {
	return &replies{semaphore.NewWeighted(replyRoom), semaphore.NewWeighted(replyRoom)}
}

// download is one call's share of a room.
type download struct {
	control  *http.ResponseController
	room     *semaphore.Weighted
	reserved int64
}

type downloadKey struct{}

// counted gives a call's share back once next has sent its reply.
func counted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d := &download{control: http.NewResponseController(w)}
		defer d.release()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), downloadKey{}, d)))
	})
}

func downloadOf(ctx context.Context) *download { return ctx.Value(downloadKey{}).(*download) }

func shareOf(reply proto.Message) int64 {
	if size := int64(proto.Size(reply)); size > smallBody {
		return min(size, replyRoom)
	}
	return 0
}

func (d *download) release() {
	if d.reserved > 0 {
		d.room.Release(d.reserved)
	}
	d.reserved = 0
}

// try reports whether the call has this share now.
func (d *download) try(room *semaphore.Weighted, share int64) bool {
	if share > d.reserved {
		if d.release(); room.TryAcquire(share) {
			d.room, d.reserved = room, share
		}
	}
	return share <= d.reserved
}

func (d *download) await(ctx context.Context, room *semaphore.Weighted, share int64) error {
	if d.try(room, share) {
		return nil
	}
	if room.Acquire(ctx, share) != nil {
		return context.Cause(ctx)
	}
	d.room, d.reserved = room, share
	return nil
}

// keep leaves the call its share only if done is called in time. If it waits for a lock, the holder may need the room.
func (d *download) keep() (done func()) {
	if d.reserved == 0 {
		return func() {}
	}
	room, share := d.room, d.reserved
	late := time.AfterFunc(transferTimeout, func() { room.Release(share) })
	return func() {
		if !late.Stop() {
			d.reserved = 0
		}
	}
}

// sending takes the share back from a caller that does not read its reply.
func (d *download) sending() {
	if d.reserved > 0 {
		_ = d.control.SetWriteDeadline(time.Now().Add(transferTimeout)) // fails only on a closed connection
	}
}
