package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/localtest"
)

// chronicle records calls to any cluster as one history.
type chronicle struct {
	t     *testing.T
	clock history.Clock
	mu    sync.Mutex
	ops   []history.Op
}

// call makes an operation's call, and records it. A restored group's repeats name the import as their run, so nodes, epochs and versions are left out.
func (h *chronicle) call(c *localtest.Cluster, entry string, op history.Op) {
	op.Start, op.Entry = h.clock.Now(), entry
	r := c.Insist(entry, op.Group, op.Method, string(op.Argument), "Idempotency-Key", op.ID)
	if op.End, op.Code, op.Result = h.clock.Now(), call.Code(r.Code), nil; r.Status == http.StatusOK {
		op.Result = []byte(r.Body)
	} else if op.Code != call.FunctionError {
		h.t.Errorf("%s %s at %s: %v", op.Group, op.Method, entry, r)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ops = append(h.ops, op)
}

// play has eight clients call the groups at random.
func (h *chronicle) play(c *localtest.Cluster, groups []history.Group, seed uint64) {
	entries := c.Names()
	inParallel(600, 8, func(i int) {
		r := rand.New(rand.NewPCG(seed, uint64(i)))
		key, n := r.IntN(3), 1+r.IntN(1000)
		calls := []string{
			fmt.Sprintf(`put {"key":"k%d","value":"%d-%d"}`, key, seed, i), fmt.Sprintf(`add {"key":"k%d","n":%d}`, key, n),
			fmt.Sprintf(`get {"key":"k%d"}`, key), fmt.Sprintf(`count {"key":"k%d"}`, key), `dump {}`,
		}
		group := groups[r.IntN(len(groups))].Name
		if strings.HasPrefix(group, "inventory/") {
			amount := fmt.Sprintf(`{"item":"k%d","n":%d}`, key, n)
			calls = []string{"grant " + amount, "spend " + amount, `list {}`}
		}
		method, argument, _ := strings.Cut(calls[r.IntN(len(calls))], " ")
		h.call(c, entries[r.IntN(len(entries))], history.Op{Group: group, ID: localtest.NewID()[1], Method: method, Argument: []byte(argument)})
	})
}

// converge waits until every node shows the same state of each group.
func converge(t *testing.T, c *localtest.Cluster, groups []history.Group) {
	for _, g := range groups {
		localtest.Eventually(t, func() error {
			want := c.MustCall(c.Inspect(c.Names()[0], g.Name).Owner, g.Name, wholeOf(g), `{}`).Body
			for _, node := range c.Names() {
				if got := c.MustCall(node, g.Name, wholeOf(g), `{}`).Body; got != want {
					return fmt.Errorf("%s is %s at %s, and %s at its owner", g.Name, got, node, want)
				}
			}
			return nil
		})
	}
}

func wholeOf(g history.Group) string {
	if strings.HasPrefix(g.Name, "inventory/") {
		return "list"
	}
	return "dump"
}

func (h *chronicle) save(groups []history.Group) string {
	path := filepath.Join(h.t.TempDir(), "history")
	w, err := history.Create(path, 0)
	if err != nil {
		h.t.Fatal(err)
	}
	for _, g := range groups {
		w.Group(g)
	}
	for _, op := range h.ops {
		w.Op(op)
	}
	if err := w.Close(); err != nil {
		h.t.Fatal(err)
	}
	return path
}

// bazaar keeps trades going among a few players, so that messages are in flight at every moment.
type bazaar struct {
	players int
	tidy    bool // finished trades are deleted
	opened  atomic.Int64
	stopped atomic.Bool
	traders sync.WaitGroup
}

const stock = 1_000_000

func openBazaar(t *testing.T, c *localtest.Cluster, tidy bool) *bazaar {
	b := &bazaar{players: 12, tidy: tidy}
	for p := range b.players {
		for _, item := range []string{"oil", "wick"} {
			c.MustCall("e1", fmt.Sprint("inventory/p", p), "grant", fmt.Sprintf(`{"item":%q,"n":%d}`, item, stock))
		}
	}
	for _, entry := range c.Names() {
		b.traders.Go(func() {
			for !b.stopped.Load() {
				n := int(b.opened.Add(1))
				from := n % b.players
				to := (from + 1 + n/b.players%(b.players-1)) % b.players
				terms := fmt.Sprintf(`{"from":"p%d","to":"p%d","give":"oil","give_n":%d,"want":"wick","want_n":%d}`, from, to, 1+n%97, 1+n%89)
				for _, step := range [][2]string{{"offer", terms}, {"accept", `{}`}} {
					if err := c.Insist(entry, fmt.Sprint("trade/t", n), step[0], step[1]).Failure(); err != nil {
						t.Errorf("%s of trade %d: %v", step[0], n, err)
						return
					}
				}
				if b.tidy {
					b.traders.Go(func() { deleteWhenDone(t, c, entry, fmt.Sprint("trade/t", n)) })
				}
			}
		})
	}
	t.Cleanup(b.close)
	localtest.Eventually(t, func() error {
		if n := b.opened.Load(); n < 200 && !t.Failed() {
			return fmt.Errorf("only %d trades were opened", n)
		}
		return nil
	})
	return b
}

// deleteWhenDone looks at a trade only until it is done, since a deletion that timed out may have ended it all the same.
func deleteWhenDone(t *testing.T, c *localtest.Cluster, entry, trade string) {
	var state, deletion localtest.Response
	for began := time.Now(); time.Since(began) < localtest.Timeout; time.Sleep(10 * time.Millisecond) {
		if !strings.Contains(state.Body, `"done"`) {
			state = c.Call(entry, trade, "get", `{}`)
		}
		if strings.Contains(state.Body, `"done"`) {
			if deletion = c.Do(entry, http.MethodDelete, "/v1/groups/"+trade, ""); deletion.Failure() == nil {
				return
			}
		}
	}
	t.Errorf("%s was never done and deleted at %s: it was %v, and deleting it gave %v", trade, entry, state, deletion)
}

func (b *bazaar) close() {
	b.stopped.Store(true)
	b.traders.Wait()
}

// audit calls off the open trades, and waits until the players hold exactly what they were granted.
func (b *bazaar) audit(t *testing.T, c *localtest.Cluster) {
	entry := c.Names()[0]
	inParallel(int(b.opened.Load()), 8, func(i int) { c.Insist(entry, fmt.Sprint("trade/t", i+1), "cancel", `{}`) })
	localtest.Eventually(t, func() error {
		var oil, wick int
		for p := range b.players {
			var held struct{ Items struct{ Oil, Wick int } }
			if err := json.Unmarshal([]byte(c.MustCall(entry, fmt.Sprint("inventory/p", p), "list", `{}`).Body), &held); err != nil {
				t.Fatal(err)
			}
			oil, wick = oil+held.Items.Oil-stock, wick+held.Items.Wick-stock
		}
		if oil != 0 || wick != 0 {
			return fmt.Errorf("the players are off by %d oil and %d wicks", oil, wick)
		}
		return nil
	})
}

// slowForInventories delays their imports, as a large backup would, so that trades are in place long before them.
// It takes them out of their batches, and they are then imported singly.
func slowForInventories(t *testing.T, node string) string {
	return inFrontOf(t, node, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/bulk/import" {
			leaveOut(r, func(group string) bool { return strings.HasPrefix(group, "inventory/p") })
		} else if strings.HasPrefix(r.URL.Path, "/v1/groups/inventory/p") && strings.HasSuffix(r.URL.Path, "/archive") {
			time.Sleep(3 * time.Second)
		}
		return false
	})
}

// leaveOut takes groups out of a bulk request, so that each is then asked for by itself.
func leaveOut(r *http.Request, chosen func(group string) bool) {
	body, _ := io.ReadAll(r.Body)
	items, _ := schema.ParseBulk(body)
	body = schema.AppendBulk(nil, slices.DeleteFunc(items, func(item schema.BulkItem) bool { return chosen(item.String()) }))
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
}

// slowDown gives a way to a node that delays some requests.
func slowDown(t *testing.T, node string, slow func(path string) bool, delay time.Duration) string {
	return inFrontOf(t, node, func(_ http.ResponseWriter, r *http.Request) bool {
		if slow(r.URL.Path) {
			time.Sleep(delay)
		}
		return false
	})
}

func TestRestoredClusterCarriesOnItsHistoryAndItsTrades(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "")
	groups := []history.Group{{Name: "inventory/a", Level: call.Strict}, {Name: "inventory/b", Level: call.Strict}}
	for i := range 6 {
		groups = append(groups, history.Group{Name: fmt.Sprint("kv/g", i), Level: []call.Level{call.Strict, call.Bounded, call.Causal}[i%3]})
	}
	for _, g := range groups {
		c.Create("r1", g.Name, g.Level.String())
	}
	h := &chronicle{t: t, clock: history.NewClock()}
	h.play(c, groups, 1)
	converge(t, c, groups)
	b := openBazaar(t, c, false)
	file := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", file)
	b.close()
	b.audit(t, c)
	c.Stop(syscall.SIGTERM)

	fresh := localtest.Up(t, "near-2")
	if r := localtest.Run(t, "restore", file, "--url", slowForInventories(t, fresh.Node("n-r1").URL), "--token", fresh.Token); r.Code != 0 {
		t.Fatal(r)
	}
	b.audit(t, fresh)
	before := h.ops
	for _, op := range before[len(before)-100:] {
		if op.Code == "" {
			h.call(fresh, "n-e01", op)
		}
	}
	h.play(fresh, groups, 2)
	converge(t, fresh, groups)
	for _, g := range groups {
		for _, node := range fresh.Names() {
			h.call(fresh, node, history.Op{Group: g.Name, Method: wholeOf(g), Argument: []byte(`{}`), Final: true})
		}
	}
	if r := localtest.Run(t, "check", h.save(groups)); r.Code != 0 {
		t.Error(r)
	}
}

func TestGroupsDeletedDuringABackupLoseNoMessage(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "")
	b := openBazaar(t, c, true)
	file := filepath.Join(t.TempDir(), "backup")
	// The inventories are saved first, and the trades that were under way then are gone before they are listed.
	slow := slowDown(t, c.Node("r1").URL, func(path string) bool { return path == "/v1/groups/trade" }, 100*time.Millisecond)
	if r := localtest.Run(t, "backup", file, "--url", slow, "--token", c.Token); r.Code != 0 {
		t.Fatal(r)
	}
	b.close()
	c.Stop(syscall.SIGTERM)

	fresh := localtest.Up(t, "near-2")
	fresh.Must("restore", file)
	b.audit(t, fresh)
	// A new trade of this name would have its letters taken for repeats.
	wantRefusal(t, fresh.Insist("n-e01", "trade/t1", "cancel", `{}`), http.StatusNotFound, "not_found")
	fresh.Must("restore", file, "--overwrite")
}
