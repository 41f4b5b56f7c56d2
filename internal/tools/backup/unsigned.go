package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// This file reads backups of format 1: a head in JSON, then runs of records, which nobody has signed.

type unsignedHead struct {
	Cluster  json.RawMessage `json:"cluster"`
	Revoked  []sig.PublicKey `json:"revoked_coordinators"`
	Time     time.Time       `json:"time"`
	Batches  []uint64        `json:"batches"`
	Salvaged bool            `json:"salvaged"`
}

func openUnsigned(path string) (*Backup, error) {
	b := new(Backup)
	h, sum, err := readUnsigned(path, b.count)
	if err != nil {
		return nil, err
	}
	if b.File, err = cluster.Parse(h.Cluster); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !b.File.MadeInFormat1() {
		return nil, fmt.Errorf("%s: %w", path, altered("it has no signatures, and its cluster has only ever made signed backups"))
	}
	b.Sum, b.Time, b.Batches, b.Salvaged, b.Revoked = sum, h.Time, h.Batches, h.Salvaged, h.Revoked
	if !h.Time.IsZero() { // format 1 kept no dates, so all that it can have forgotten counts
		b.lapsed.Horizon = h.Time.Add(-b.File.Remembers()).UnixNano()
	}
	b.Each = func(f func(*ledger.Kept)) error {
		_, again, err := readUnsigned(path, f)
		if err == nil && again != sum {
			err = errChanged
		}
		return err
	}
	return b, nil
}

func readUnsigned(path string, each func(*ledger.Kept)) (h *unsignedHead, _ sig.Hash, _ error) {
	var k ledger.Kept
	sum, err := pack.Read(path, kind, func(record []byte) (err error) {
		if h == nil {
			h = new(unsignedHead)
			return json.Unmarshal(record, h)
		}
		for len(record) > 0 {
			if record, err = codec.DecodeFirst(record, &k); err != nil {
				return err
			}
			each(&k)
		}
		return nil
	})
	if err == nil && h == nil {
		err = errors.New("the backup is empty")
	}
	return h, sum, err
}
