package backup

import (
	"sync"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// Writer is the follow.Recorder that makes a backup.
type Writer struct {
	// Outline saves the memory for the values, but the cut may then fail with follow.ErrNeedsValues.
	Outline bool

	file *cluster.File

	mu      sync.Mutex
	pack    *pack.Writer
	content content
	buffer  []byte
}

// Create starts a backup of a cluster.
func Create(path string, file *cluster.File) (*Writer, error) {
	text, err := file.Marshal()
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, content: newContent()}
	if w.pack, err = pack.CreateNew(path, kind); err != nil {
		return nil, err
	}
	return w, w.add(&block{tag: tagCluster, cluster: text})
}

func (w *Writer) add(b *block) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buffer = codec.Append(w.buffer[:0], b)
	w.content.add(w.buffer)
	return w.pack.Add(w.buffer)
}

// Begin implements follow.Recorder.
func (w *Writer) Begin(shard uint16) error { return w.add(&block{tag: tagBegin, begin: shard}) }

// Chunk implements follow.Recorder.
func (w *Writer) Chunk(k *wire.SignedChunk) error { return w.add(&block{tag: tagChunk, chunk: *k}) }

// Batch implements follow.Recorder.
func (w *Writer) Batch(b *wire.Batch) error { return w.add(&block{tag: tagBatch, batch: *b}) }

// Content implements follow.Recorder.
func (w *Writer) Content() sig.Hash { return w.content.sum() }

// InOutline implements follow.Recorder.
func (w *Writer) InOutline() bool { return w.Outline }

// Commit ends the backup with the vouchers of the cut that was recorded in it. To read its records, Open it.
func (w *Writer) Commit(cut *follow.Cut) (*Backup, error) {
	for _, vouchers := range cut.Vouchers {
		for _, v := range vouchers {
			if err := w.add(&block{tag: tagVoucher, voucher: v}); err != nil {
				return nil, err
			}
		}
	}
	for _, v := range cut.Denials {
		if err := w.add(&block{tag: tagDenial, voucher: v}); err != nil {
			return nil, err
		}
	}
	sum, err := w.pack.Commit()
	b := fromCut(w.file, cut, sum)
	b.Each = nil // the cut may lack the values
	return b, err
}

// Abort discards the file, unless it has been committed.
func (w *Writer) Abort() { w.pack.Abort() }
