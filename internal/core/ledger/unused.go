package ledger

import "github.com/lockledger/lockledger/internal/base/prefetch"

// maxUnused bounds the requests that wait to be reused.
const maxUnused = 1 << 15

// unusedRequests have ended for good. Clearing one is a cache miss, so that is left to its next use. But
// one that stays until more come is cleared then, or it would keep its session and its neighbours.
type unusedRequests struct {
	all     []*request
	cleared int // at the start of all
}

// clear touches only the lines that the request has used.
func (req *request) clear() {
	if len(req.claims) == len(req.few) {
		req.few[1] = claim{}
	}
	req.session, req.claims, req.held, req.cross, req.job, req.few[0] = nil, nil, 0, nil, nil, claim{}
}

func (u *unusedRequests) sweep() {
	for ; u.cleared < len(u.all); u.cleared++ {
		u.all[u.cleared].clear()
	}
}

func (u *unusedRequests) add(closed []*request) {
	u.all = append(u.all, closed[:min(len(closed), maxUnused-len(u.all))]...)
}

// take prefers one of those, since fresh memory costs more than the rest of a step.
func (u *unusedRequests) take() *request {
	n := len(u.all) - 1
	if n < 0 {
		return new(request)
	}
	req := u.all[n]
	u.all, u.cleared = u.all[:n], min(u.cleared, n)
	if req.clear(); n >= 2 {
		prefetch.Soon(u.all[n-2])
	}
	return req
}
