package dashboard_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/cli"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/dashboard"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// With this variable set, the test binary is the lockledger command.
const asCommand = "LOCKLEDGER_TEST_COMMAND"

func TestMain(m *testing.M) {
	if local.IsChild() || os.Getenv(asCommand) != "" {
		cli.Main()
	}
	m.Run()
}

const balance = "a secret balance"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// memberOf returns the reader beside a worker's profile.
func memberOf(profile string) *cluster.Member {
	return must(profiles.LoadMember(readerBeside(profile)))
}

func readerBeside(profile string) string { return filepath.Join(profile, "..", "reader") }

func serve(t *testing.T, profile string) (address string, stop func()) {
	return listen(t, func(ctx context.Context, l *dashboard.Listener) error {
		return dashboard.Serve(ctx, l, memberOf(profile))
	})
}

func listen(t *testing.T, serve func(context.Context, *dashboard.Listener) error) (address string, stop func()) {
	l := dashboard.WithSecret(must(net.Listen("tcp", "127.0.0.1:0")))
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := serve(ctx, l); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); serving.Wait() }
	t.Cleanup(stop)
	return l.URL(), stop
}

func get(t *testing.T, address string, header map[string]string) (status int, body string) {
	request := must(http.NewRequest(http.MethodGet, address, nil))
	request.Host = header["Host"]
	for key, value := range header {
		request.Header.Set(key, value)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// await returns the page once it has all the texts.
func await(t *testing.T, address string, texts ...string) string {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		_, body := get(t, address, nil)
		missing := slices.IndexFunc(texts, func(text string) bool { return !strings.Contains(body, text) })
		if missing < 0 {
			return body
		}
		if time.Now().After(deadline) {
			t.Fatalf("the page lacks %q:\n%s", texts[missing], body)
		}
	}
}

func refute(t *testing.T, body string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if strings.Contains(body, text) {
			t.Errorf("the page has %q:\n%s", text, body)
		}
	}
}

func TestWithTheClusterDown(t *testing.T) {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	c.Close()
	address, _ := serve(t, c.Profile())
	type header = map[string]string
	for _, want := range []struct {
		path   string
		header header
		status int
		text   string
	}{
		{"", nil, 200, "no witness answers"},
		{"?record=a", nil, 200, "Not known: shard 0 is not serving"},
		{"", header{"Host": "localhost:9"}, 200, "Not serving"},
		{"", header{"Host": "[::1]:9"}, 200, "Not serving"},
		{"", header{"Host": "rebound.example"}, 403, "only to localhost"},
		{"search", header{"Host": "127.0.0.1.rebound.example:9"}, 403, "only to localhost"},
		{"", header{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 200, "Not serving"},
		{"?record=a", header{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "image"}, 403, "only link"},
		{"?record=" + strings.Repeat("n", 257), nil, 400, "at most 256"},
		{"?record=a&ticket=-1", nil, 400, "a number"},
		{"?session=12", nil, 400, "16 hex digits"},
		{"evidence/none", nil, 404, ""},
	} {
		if status, body := get(t, address+want.path, want.header); status != want.status || !strings.Contains(body, want.text) {
			t.Errorf("%s with %v gave %d, without %q:\n%s", want.path, want.header, status, want.text, body)
		}
	}
	root := "http://" + must(url.Parse(address)).Host
	for _, guess := range []string{root + "/", root + "/search", root + "/evidence/none", root + "/" + strings.Repeat("A", 26) + "/"} {
		if status, _ := get(t, guess, nil); status != http.StatusForbidden {
			t.Errorf("%s gave %d without the secret", guess, status)
		}
	}
}

func TestTimelineOfAnyName(t *testing.T) {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	t.Cleanup(c.Close)
	client, name := must(lockledger.Open(t.Context(), c.Profile())), markup+"\xff\n"
	defer client.Close()
	g := must(client.Acquire(t.Context(), lockledger.Exclusive(name)))
	g.Set(name, []byte(balance))
	if err := g.Commit(t.Context()); err != nil {
		t.Fatal(err)
	}
	must(client.Acquire(t.Context(), lockledger.Shared(name)))
	address, _ := serve(t, c.Profile())
	found := address + "search?q=" + url.QueryEscape(" "+strconv.Quote(name)+"\t")
	refute(t, await(t, found, `{{.}}\xff\n`, "version 1, with 1 holding and 0 waiting", "wrote version 1", "still holds"), "<img", balance)
}

// The grant and the write come in different replays, and one record's write is decided by the other's shard.
func TestTimelineOfAHoldAcrossShards(t *testing.T) {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	t.Cleanup(c.Close)
	client := must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	var names [2]string
	for n := 0; slices.Contains(names[:], ""); n++ {
		names[c.File.ShardOf([]byte(strconv.Itoa(n)))] = strconv.Itoa(n)
	}
	g := must(client.Acquire(t.Context(), lockledger.Exclusive(names[0]), lockledger.Exclusive(names[1])))
	address, _ := serve(t, c.Profile())
	for _, name := range names {
		await(t, address+"?record="+name, "still holds")
		g.Set(name, []byte(balance))
	}
	time.Sleep(time.Second)
	if err := g.Commit(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		held := regexp.MustCompile(`"Held">([^<]*)<`).FindStringSubmatch(await(t, address+"?record="+name, "wrote version 1"))[1]
		if !regexp.MustCompile(`^[1-9][0-9.]* s`).MatchString(held) {
			t.Errorf("a hold of %s for over a second shows as %q", name, held)
		}
	}
}

func TestSearchFindsARecordThatIsNamedLikeASession(t *testing.T) {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	t.Cleanup(c.Close)
	client := must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	const name = "0123456789abcdef"
	must(client.Acquire(t.Context(), lockledger.Exclusive(name)))
	address, _ := serve(t, c.Profile())
	await(t, address+"search?q="+name, "with 1 holding", "It holds nothing")
	refute(t, await(t, address+"search?q="+client.Session(), name, "<b>holds</b> to write"), `id="timeline"`)
}

// First one witness is left, which may be far behind, and then none.
func TestAnOutageIsNotShownAsFigures(t *testing.T) {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	t.Cleanup(c.Close)
	client := must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	must(client.Acquire(t.Context(), lockledger.Exclusive("a")))
	address, _ := serve(t, c.Profile())
	address += "?record=a"
	claims := []string{" records and ", "locks requested a second", "with 1 holding", "still holds", "Held by", "None.", "slowest in", ">yes", ">live<"}
	await(t, address, claims...)
	claims = append(claims, "Nobody", "no such record")

	c.Witnesses[0].Kill()
	c.Witnesses[1].Kill()
	refute(t, await(t, address, "Not serving", "only 1 of 3 witnesses answer", "Too few witnesses answer"), claims...)
	c.Witnesses[2].Kill()
	refute(t, await(t, address, "not known, as no witness answers"), append(claims, "coordinator-0")...)

	for _, w := range c.Witnesses {
		if err := w.Start(); err != nil {
			t.Fatal(err)
		}
	}
	await(t, address, " records and ", ">live<")
}
