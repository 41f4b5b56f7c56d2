package archive

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

func TestItWarnsBeforeItsDiskFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 9*lookEvery/2)
		defer cancel()
		var said strings.Builder
		room := vfs.Room{Bytes: 4 << 30, Inodes: 1e6}
		watchRoom(ctx, slog.New(slog.NewTextHandler(&said, nil)), func() (vfs.Room, error) {
			room.Bytes /= 2
			return room, nil
		})
		if strings.Count(said.String(), "nearly full") != 1 || !strings.Contains(said.String(), "free_mib=512") {
			t.Errorf("it logged %q", said.String())
		}
	})
}
