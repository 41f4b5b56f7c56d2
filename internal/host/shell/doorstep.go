package shell

import "sync/atomic"

// doorstep has the events of callers that found the inbox locked. If they waited for the lock, thousands
// could queue for it, and so would the core and its links' readers, several times for each renewal of a lease.
type doorstep struct{ last atomic.Pointer[leftEvent] }

type leftEvent struct {
	event
	client bool
	urge   urge
	next   *leftEvent
}

// shut stands on the doorstep of a closed inbox.
var shut = new(leftEvent)

// leave reports whether the inbox is open, and whether e is the first to wait. If both, its caller must see that it is taken in.
func (d *doorstep) leave(e *leftEvent) (open, first bool) {
	for {
		last := d.last.Load()
		if last == shut {
			return false, false
		}
		if e.next = last; d.last.CompareAndSwap(last, e) {
			return true, last == nil
		}
	}
}

// take returns the list of events, oldest first, and puts nil or shut in their place. It needs the inbox's lock.
func (d *doorstep) take(instead *leftEvent) (first *leftEvent) {
	if last := d.last.Load(); last == instead || last == shut {
		return nil
	}
	for e := d.last.Swap(instead); e != nil; {
		e.next, first, e = first, e, e.next
	}
	return first
}
