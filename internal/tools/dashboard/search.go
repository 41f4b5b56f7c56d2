package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A session is shown by this many hex digits, which is what `lockledger evict` takes.
const sessionDigits = 16

var sessionID = regexp.MustCompile(`^([0-9a-f]{16}|[0-9a-f]{64})$`)

// focus is what the page is about, if anything: a record, a session, or a search among the locks.
type focus struct {
	Record  string
	Ticket  uint64 // in the record's timeline
	Behind  uint64 // the ticket after which the page of its queue begins
	Session string
	Search  listing.Search
}

func focusOf(r *http.Request) (f focus, _ error) {
	f.Record, f.Session, f.Search = r.FormValue("record"), r.FormValue("session"), listing.Search{Text: r.FormValue("find"), After: r.FormValue("after")}
	ticket, badTicket := strconv.ParseUint(cmp.Or(r.FormValue("ticket"), "0"), 10, 64)
	behind, badBehind := strconv.ParseUint(cmp.Or(r.FormValue("behind"), "0"), 10, 64)
	if badTicket != nil || badBehind != nil || max(len(f.Record), len(f.Search.Text), len(f.Search.After)) > wire.MaxName || f.Session != "" && !sessionID.MatchString(f.Session) {
		return f, fmt.Errorf("a record's name has at most %d bytes, a ticket is a number, and a session is %d hex digits", wire.MaxName, sessionDigits)
	}
	f.Ticket, f.Behind, f.Session = ticket, behind, f.Session[:min(len(f.Session), sessionDigits)]
	return f, nil
}

// search takes text as the page and the commands show it. A name or label that has
// space at an end, or a quote, is always shown in quotes, so what was copied has one meaning.
func (d *dashboard) search(w http.ResponseWriter, r *http.Request) {
	text, quoted := strings.TrimSpace(r.FormValue("q")), false
	if name, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		text, quoted = name, true
	}
	// The text may stand for several things, and then the page shows them all.
	about := url.Values{}
	isSession := !quoted && sessionID.MatchString(text)
	ctx, cancel := context.WithTimeout(r.Context(), probeTimeout)
	defer cancel()
	locks, err := d.fetchFound(listing.Search{Text: text})(ctx)
	more := locks != nil && findsMore(text, locks)
	if more || err != nil { // a shard that does not answer may have more, and the list says so
		about.Set("find", text)
	}
	if !more && isSession {
		about.Set("session", text)
	}
	if len(about) == 0 {
		about.Set("record", text)
	} else if locks, err := d.fetchRecord(listing.QueuePage{Name: text})(ctx); err != nil || len(locks.Records) > 0 {
		about.Set("record", text)
	}
	// http.Redirect would make the address absolute, and lose the secret.
	w.Header().Set("Location", "./?"+about.Encode())
	w.WriteHeader(http.StatusSeeOther)
}

// findsMore reports whether a search has found any ticket that is of neither the record nor the session which its text names.
func findsMore(text string, locks *listing.Locks) bool {
	return slices.ContainsFunc(newFound(locks).Rows, func(p place) bool {
		return p.Queue.Record != text && (len(text) < sessionDigits || !strings.HasPrefix(p.Session, text))
	})
}
