package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
)

// NextFreeze returns the number of the next order to freeze, thaw or seal, and notes it. It is at
// least the time in seconds, so that the numbers go on rising in a directory that was restored from an old copy.
func NextFreeze(dir string) (number uint64, _ error) {
	path := filepath.Join(dir, "last-freeze")
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(text), &number)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	number = max(number+1, uint64(max(time.Now().Unix(), 0)))
	return number, durable.WriteFile(path, fmt.Appendln(nil, number), 0o600)
}
