package session

// Course returns the batches that have granted a request and saved its commit, and whether it had to queue for a lock.
func (r *Request) Course() (granted, saved uint64, queued bool) {
	for i := range r.Records {
		if rec := &r.Records[i]; rec.Grant.Set() && rec.acked() {
			granted, saved = max(granted, rec.Grant.delivery.Header.Index), rec.end.ack.delivery.Header.Index
		}
	}
	return granted, saved, r.Op.queued
}
