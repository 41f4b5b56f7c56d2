package dashboard

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"
)

//go:embed assets
var assets embed.FS

// Other commands never parse them, since their objects would lengthen each of a node's garbage collections.
var templates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(formats).ParseFS(assets, "assets/*.html"))
})

// Listener is where browsers connect, with what keeps the machine's other users out.
type Listener struct {
	net.Listener
	// secret starts every path. A cookie would also go to their servers on other ports.
	secret string
}

// WithSecret draws a secret for l.
func WithSecret(l net.Listener) *Listener { return &Listener{l, rand.Text()} }

// URL is the page's address.
func (l *Listener) URL() string { return fmt.Sprintf("http://%v/%s/", l.Addr(), l.secret) }

func (l *Listener) serve(ctx context.Context, mux *http.ServeMux) error {
	for _, name := range []string{"style.css", "live.js", "idiomorph.min.js"} {
		mux.Handle("GET /assets/"+name, http.FileServerFS(assets))
	}
	server := &http.Server{Handler: l.admit(guard(mux)), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (l *Listener) admit(next http.Handler) http.Handler {
	next = http.StripPrefix("/"+l.secret, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given, _, rooted := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if !rooted || subtle.ConstantTimeCompare([]byte(given), []byte(l.secret)) != 1 {
			http.Error(w, "Open the whole address that `lockledger dashboard` printed. It changes at each start.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// guard keeps out the other sites that are open in the same browser. One whose
// name has been pointed at loopback still sends that name as the Host.
func guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if ip, _ := netip.ParseAddr(host); host != "localhost" && !ip.IsLoopback() {
			http.Error(w, "The dashboard answers only to localhost and loopback addresses.", http.StatusForbidden)
			return
		}
		site := r.Header.Get("Sec-Fetch-Site")
		if link := r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Dest") == "document"; !link && (site == "cross-site" || site == "same-site") {
			http.Error(w, "Other sites may only link to the dashboard.", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; "+
			"img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func render(w http.ResponseWriter, name string, data any) {
	var page bytes.Buffer
	if err := templates().ExecuteTemplate(&page, name, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = page.WriteTo(w) // only a viewer that has left can make it fail
}
