package session

import (
	"unsafe"

	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (s *Session) preload(parts []*wire.Part) {
	for _, p := range parts {
		for _, it := range p.All {
			if r := s.requests.Get(it.Op); r != nil {
				prefetch.Soon((*[384]byte)(unsafe.Pointer(r)))
			}
		}
	}
	for _, r := range s.releases {
		if r.frame > parts[len(parts)-1].Stamp.Frame {
			break
		}
		prefetch.Soon((*[384]byte)(unsafe.Pointer(r.request)))
	}
}
