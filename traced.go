package lockledger

import "github.com/lockledger/lockledger/internal/host/started"

func init() {
	started.Course = func(grant any) (granted, saved uint64, queued bool) {
		if g, ok := grant.(*Grant); ok && g.span == nil && g.through() == nil {
			return g.request.Course()
		}
		return 0, 0, false
	}
}
