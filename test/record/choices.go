package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file chooses the calls at random.

// ctx gives no deadline, a long one, a very short one, a cancellation, or a context that has ended.
func (w *worker) ctx() (context.Context, func(), int64) {
	p := w.r.Float64()
	if p >= w.short {
		if w.r.IntN(3) == 0 {
			return context.Background(), func() {}, 0
		}
		d, t := time.Duration(2+w.r.IntN(20)+w.r.IntN(8)/7*40)*time.Second, now()
		ctx, cancel := context.WithTimeout(context.Background(), d)
		return ctx, cancel, t + int64(d)
	}
	d := time.Duration(w.r.Float64() * float64([]time.Duration{0, time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond}[w.r.IntN(6)]))
	t := now()
	if w.r.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), d)
		return ctx, cancel, t + int64(d)
	}
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(d, cancel)
	return ctx, func() { timer.Stop(); cancel() }, t + int64(d)
}

// pick chooses uneven keys: a/ accounts, b/ accounts changed without markers, r/ registers, n/ never written.
func (l *loader) pick(r *rand.Rand, kinds string, n int) (names []string, tag int) {
	tag = l.tag(r)
	cross := r.Float64() < l.cross
	seen, keys := map[string]bool{}, l.keys
	if n > 256 {
		keys = max(keys, n)
	}
	for range n {
		t := tag
		if cross {
			t = l.tag(r)
		}
		u := r.Float64()
		if r.Float64() < l.hot {
			u = 0
		}
		name := fmt.Sprintf("%c/%d/{t%d}", kinds[r.IntN(len(kinds))], int(math.Pow(u, l.skew)*float64(keys)), t)
		if !seen[name] {
			seen[name], names = true, append(names, name)
		}
	}
	if cross {
		tag = l.tag(r)
	}
	return l.withFee(r, names, l.fee/10), tag
}

const feePrefix = "a/fee/"

// withFee may add a record that is busy enough for its shard to decide the job, as docs/shards.md says under "A hot account".
// One is in the first shard, and the other in the second, which may lie between the job's other shards or above them.
func (l *loader) withFee(r *rand.Rand, names []string, share float64) []string {
	fee := fmt.Sprintf("%s{t%d}", feePrefix, l.tags[r.IntN(2)%len(l.tags)])
	if r.Float64() >= share || slices.Contains(names, fee) {
		return names
	}
	return append(names, fee)
}

func (l *loader) tag(r *rand.Rand) int { return l.tags[r.IntN(len(l.tags))] }

// count is how many records a call names.
func (l *loader) count(r *rand.Rand) int {
	if r.Float64() < l.netting {
		return 300 + int(r.Float64()*r.Float64()*16000)
	}
	if r.Float64() < l.wide {
		return 100 + r.IntN(25)
	}
	if r.Float64() < l.narrow {
		return 1
	}
	if r.IntN(300) == 0 {
		return 10 + r.IntN(60)
	}
	return []int{1, 1, 2, 2, 2, 3, 4}[r.IntN(7)]
}

func (l *loader) value(r *rand.Rand, id string) []byte {
	if r.IntN(50) == 0 {
		return []byte{}
	}
	v := []byte("v:" + id + "|")
	n := r.IntN(200)
	if r.Float64() < l.big {
		n = r.IntN(14000) * (1 + 3*r.IntN(2))
	}
	for x := r.Uint64(); n > 0; n-- {
		x = x*6364136223846793005 + 1
		v = append(v, 'a'+byte(x>>60))
	}
	return v
}

func (w *worker) marker(o *Op, tag int) {
	o.Marker = fmt.Sprintf("m/%d/%s/{t%d}", now()/(200*ms), o.ID, tag)
	o.Keys = append(o.Keys, Key{Name: o.Marker, Exclusive: true})
}

func (w *worker) holdFor() time.Duration {
	switch p := w.r.Float64(); {
	case p < w.long:
		return time.Duration(w.r.Float64() * float64(cmp.Or(w.longest, min(w.lease, 2*time.Second)*3/2)))
	case p < .2:
		return time.Duration(w.r.IntN(8000)) * time.Microsecond
	}
	return 0
}

func (w *worker) wanted(o *Op) {
	names, tag := w.pick(w.r, "aaarrrbn", w.count(w.r))
	mode := w.r.IntN(4)
	for _, n := range names {
		o.Keys = append(o.Keys, Key{Name: n, Exclusive: mode > 1 || mode == 1 && w.r.IntN(2) == 0})
	}
	if mode > 0 && w.r.IntN(2) == 0 {
		w.marker(o, tag)
	}
}

// write changes most of the records that are held exclusively.
func (w *worker) write(o *Op, s view) {
	total := 0
	for i := range o.Keys {
		k := &o.Keys[i]
		var v []byte
		switch {
		case k.Name == o.Marker:
			k.Act, v = "put", []byte("v:"+o.ID)
		case !k.Exclusive || k.Name[0] == 'n' || w.r.IntN(10) == 0:
			continue
		case k.Name[0] != 'r' && k.Name[0] != 'p':
			n, _ := strconv.ParseInt(k.Val, 10, 64)
			k.Act, k.Amount = "add", w.r.Int64N(1<<31)-1<<30
			v = strconv.AppendInt(nil, n+k.Amount, 10)
		case w.r.IntN(4) == 0:
			k.Act, k.Sent = "del", none
			s.Delete(k.Name)
			continue
		default:
			if k.Act, v = "put", w.value(w.r, o.ID); total > 500<<10 {
				v = []byte("v:" + o.ID)
			}
		}
		k.Sent, total = show(v), total+len(v)
		s.Set(k.Name, v)
	}
}

// changes fills in an Apply. With r from a job's id, every delivery gets the same ones.
func (w *worker) changes(o *Op, r *rand.Rand, names []string, id string, pins bool) {
	total := 0
	for _, n := range names {
		k := Key{Name: n, Exclusive: true}
		switch p := r.IntN(40); {
		case n[0] == 'n':
			k.Act, k.Sent = "del", none
		case n[0] != 'r' || p == 0:
			if k.Act, k.Amount = "add", r.Int64N(1<<31)-1<<30; r.IntN(4) == 0 {
				k.Floor = new(int64(-1 << 30))
			}
		case p < 10:
			k.Act, k.Sent = "del", none
		default:
			if k.Act, k.raw = "put", w.value(r, id); total > 500<<10 {
				k.raw = []byte("v:" + id)
			}
			k.Sent, total = show(k.raw), total+len(k.raw)
		}
		k.IfExists = r.IntN(12) == 0
		if pins && r.IntN(8) == 0 {
			v, _ := w.versions.LoadOrStore(n, uint64(0))
			k.IfVer = new(v.(uint64))
			if shown := *k.IfVer; shown >= unwritten {
				switch r.IntN(4) {
				case 0:
					k.IfVer = new(uint64(0))
				case 1: // a version that the name has never had
					k.IfVer = new(shown + 1<<40)
				default:
					k.IfVer, k.Pin = new(uint64(0)), shown
				}
			}
		}
		o.Keys = append(o.Keys, k)
	}
}

func (w *worker) plainApply() {
	o := w.op("apply")
	if w.r.IntN(3) == 0 {
		names, _ := w.pick(w.r, "bbrrrn", w.count(w.r))
		w.changes(o, w.r, names, o.ID, true)
	} else {
		names, tag := w.pick(w.r, "aaaaarr", w.count(w.r))
		w.changes(o, w.r, w.withFee(w.r, names, w.fee), o.ID, true)
		w.marker(o, tag)
		k := &o.Keys[len(o.Keys)-1]
		k.Act, k.raw, k.Sent = "put", []byte("v:"+o.ID), "v:"+o.ID
	}
	w.apply(o)
	w.lookAgain(o)
}

// job delivers or calls off one of the jobs that all clients derive from the time: a new one, one of the last 25 s, or one that the
// cluster is about to forget, which is a minute after the retention.
// Two in three are dated. The others are delivered only within the retention.
func (w *worker) job() {
	t := now()
	if w.r.IntN(3) == 0 {
		t -= int64(w.r.Float64() * w.r.Float64() * 25e9)
	}
	if old := now() - int64(w.retention) - 58*sec - w.r.Int64N(8*sec); w.retention < time.Minute && old > w.began && w.r.IntN(4) == 0 {
		t = old
	}
	n := uint64(t / (12 * ms))
	if w.dated && n%3 == 0 {
		n++
	}
	variant := "A"
	if p := w.r.IntN(25); p < 3 {
		variant = []string{"B", "off", "off"}[p]
	}
	date, last := int64(n)*12*ms, now()+60*sec
	if n%3 == 0 {
		date, last = 0, min(last, t+int64(w.retention)-2*sec)
	}
	for tries := 0; tries < 4 && !w.stop.Load() && now() < last; tries++ {
		r := rand.New(rand.NewPCG(n, 7))
		kind := []string{"apply", "apply", "update", "acquire"}[r.IntN(4)]
		if kind == "acquire" && n%100 < uint64(100*w.updates) {
			kind = "update"
		}
		names, tag := w.pick(r, "aaaar", w.count(r))
		w.c = w.clients[w.r.IntN(len(w.clients))].Load()
		o := w.op(kind)
		o.Once, o.Variant, o.Date = fmt.Sprintf("job%d/%d{t%d}", n%2, n, tag), variant, date
		if variant == "off" {
			kind, o.Kind = "calloff", "calloff"
		}
		if variant != "off" {
			if r.Float64() < w.cross {
				tag = w.tag(r)
			}
			o.Marker = fmt.Sprintf("j/%d%s/{t%d}", n, variant, tag)
			if kind == "apply" {
				// Both variants have the same records, and differ in their changes.
				o.Marker = fmt.Sprintf("j/%d/{t%d}", n, tag)
				id := fmt.Sprintf("job%d%s", n, variant)
				w.changes(o, r, w.withFee(r, names, w.fee), id, false)
				o.Keys = append(o.Keys, Key{Name: o.Marker, Exclusive: true, Act: "put", raw: []byte("v:" + id), Sent: "v:" + id})
			} else {
				for _, n := range append(names, o.Marker) {
					o.Keys = append(o.Keys, Key{Name: n, Exclusive: true})
				}
			}
		}
		switch kind {
		case "calloff":
			w.callOff(o)
		case "apply":
			w.apply(o)
		case "update":
			w.update(o)
		default:
			if w.r.IntN(5) == 0 {
				o.Kind = "try"
			}
			w.acquire(o)
		}
		if e := o.Err + o.EndErr; !strings.Contains(e, "unknown") && !strings.Contains(e, "ctx") && !strings.Contains(e, "lost") && w.r.IntN(8) > 0 {
			return
		}
	}
}

// private takes records that nobody else names, twice: the second Try must find them free.
func (w *worker) private() {
	o := w.op("acquire")
	for i := range 1 + w.r.IntN(3) {
		o.Keys = append(o.Keys, Key{Name: fmt.Sprintf("p/%s/%d", o.ID, i), Exclusive: true})
	}
	again := w.op("try")
	again.Keys = append(again.Keys, o.Keys...)
	if w.acquire(o); o.EndErr == "ok" && o.EndDeadline == 0 && (!o.Wrapped || o.How == "commit") {
		w.acquire(again)
	}
}

func (w *worker) reading(kind string) *Op {
	o, n := w.op(kind), w.count(w.r)
	if w.r.IntN(10) == 0 {
		n = n*(1+w.r.IntN(8)) + 8
	}
	names, _ := w.pick(w.r, "aaarrrbn", min(n, 4096))
	for _, name := range names {
		o.Keys = append(o.Keys, Key{Name: name})
	}
	return o
}

func (w *worker) peek(name string) {
	o := w.op("peek")
	o.Keys = []Key{{Name: name}}
	w.read(o)
}

// peekBehindFees races the writes of a job that a fee account's shard has just decided to the job's other shards.
func (w *worker) peekBehindFees() {
	for range 4 {
		w.peek(w.withFee(w.r, nil, 1)[0])
		w.peek(fmt.Sprintf("a/0/{t%d}", w.tag(w.r)))
	}
}

// lookAgain peeks at what the call has just written, and lists it: now and then, and always if its answer came after its deadline.
func (w *worker) lookAgain(o *Op) {
	saved := o.applied() || o.How == "commit" && o.EndErr == "ok"
	late := o.EndDeadline != 0 && o.EndDeadline < o.Ended || o.Kind == "apply" && o.Deadline != 0 && o.Deadline < o.Got
	if saved && w.r.IntN(4) == 0 { // across shards, the write may still be on its way to the record
		w.peek(o.Keys[w.r.IntN(len(o.Keys))].Name)
	}
	if o.Marker != "" && saved && (late || w.r.IntN(100) == 0) {
		w.list(o.Marker)
	}
}

// one makes a call of any kind.
func (w *worker) one() {
	w.c = w.clients[w.r.IntN(len(w.clients))].Load()
	p := w.r.IntN(100)
	if p < 25 && w.r.Float64() < w.updates {
		p = 30
	}
	switch {
	case p < 25:
		o := w.op("acquire")
		if p < 6 {
			o.Kind = "try"
		}
		w.wanted(o)
		w.acquire(o)
		w.lookAgain(o)
	case p < 27:
		w.private()
	case p < 42:
		o := w.op("update")
		w.wanted(o)
		w.update(o)
	case p < 46:
		w.read(w.reading("get"))
	case p < 48:
		w.peekBehindFees()
	case p < 52:
		w.peek(w.reading("peek").Keys[0].Name)
	case p < 53:
		w.batch()
	case p < 62:
		w.read(w.reading("read"))
	case p < 80:
		w.plainApply()
	case p < 99:
		w.job()
	default:
		slot := now() / (200 * ms)
		w.list([]string{"r/", "r/1", "n/", fmt.Sprintf("m/%d/", slot), fmt.Sprintf("m/%d/", slot), fmt.Sprintf("m/%d", slot/10)}[w.r.IntN(6)])
	}
}
