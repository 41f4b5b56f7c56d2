package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

const kindCounts = "archive-counts"

// shelf is a directory of final parts, each in a file that is named by its reply time and its period.
// A file's records are the part, its guesses and its links, which can be megabytes and are seldom read.
type shelf struct {
	dir       string
	replyTime time.Duration
}

func (s shelf) prefix() string { return fmt.Sprintf("%dns-", s.replyTime) }

func (s shelf) path(period service.Range) string {
	return filepath.Join(s.dir, fmt.Sprintf("%s%d-%d", s.prefix(), period.From, period.To))
}

func (s shelf) periods() (all []service.Range, _ error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var period service.Range
		if rest, ok := strings.CutPrefix(entry.Name(), s.prefix()); ok {
			if _, err := fmt.Sscanf(rest, "%d-%d", &period.From, &period.To); err == nil && filepath.Base(s.path(period)) == entry.Name() {
				all = append(all, period)
			}
		}
	}
	return all, err
}

func (s shelf) save(p *part) error {
	if err := durable.MakeDir(s.dir); err != nil {
		return err
	}
	file, err := pack.Create(s.path(p.period), kindCounts)
	if err != nil {
		return err
	}
	defer file.Abort()
	for _, record := range []codec.Format{p, &p.guessed, &p.links} {
		if err := file.Add(codec.Append(nil, record)); err != nil {
			return err
		}
	}
	_, err = file.Commit()
	return err
}

func (s shelf) load(period service.Range, withLinks bool) (*part, error) {
	file, err := os.Open(s.path(period))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p := &part{final: true}
	records := []codec.Format{p, &p.guessed, &p.links}
	if !withLinks {
		records = records[:1]
	}
	in, err := pack.NewReader(file, kindCounts)
	for i := 0; err == nil && i < len(records); i++ {
		var record []byte
		if record, err = in.Next(); err == nil {
			err = codec.Decode(record, records[i])
		}
	}
	if err == nil && p.period != period {
		err = errors.New("it has the counts of another period")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; delete it to have those calls counted again", s.path(period), err)
	}
	return p, nil
}
