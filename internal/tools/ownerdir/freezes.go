package ownerdir

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
)

// NextFreeze returns the number of the next order to freeze, thaw or seal, and notes it. It is at
// least the time in seconds, so that the numbers go on rising in a directory that was restored from an old copy.
func NextFreeze(dir string) (number uint64, _ error) {
	path := filepath.Join(dir, "last-freeze")
	if err := readNumber(path, &number); err != nil {
		return 0, err
	}
	number = max(number+1, uint64(max(time.Now().Unix(), 0)))
	return number, durable.WriteFile(path, fmt.Appendln(nil, number), 0o600)
}
