package operate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                        { return nil, false }
func (noKeys) Scan(_, _ string, _ func(key, value []byte) bool) {}

// postOffice has groups that exchange letters between any two exports.
type postOffice struct {
	sync.Mutex
	*rand.Rand
	groups  map[call.Group]*state.Draft
	held    map[call.Group]bool
	deleted map[call.Group]bool
	count   int
}

func numbered(n int) call.Group { return call.Group{Function: "f", Name: strconv.Itoa(n)} }

func (p *postOffice) group(g call.Group) *state.Draft {
	if p.groups[g] == nil {
		p.groups[g] = state.NewDraft(state.Header{Level: call.Strict}, noKeys{})
	}
	return p.groups[g]
}

// Letters to this group never leave their sender, like those to a function that doesn't exist.
var nowhere = call.Group{Function: "none", Name: "x"}

func (p *postOffice) step() {
	from, to := numbered(p.IntN(p.count)), numbered(p.IntN(p.count))
	if p.IntN(20) == 0 {
		to = nowhere
	}
	if p.deleted[from] || p.deleted[to] {
		return
	}
	sender := p.group(from)
	defer func() { p.deleted[from] = p.IntN(15) == 0 && !state.HasMessages(sender) }()
	sender.Apply([]function.Effect{{Op: function.Send, To: to, Method: "m"}}, 1)
	for range p.IntN(3) + 1 {
		attempt := state.NextAttempt(sender, state.GroupOf(to))
		if attempt == nil || p.held[from] || p.held[to] || p.IntN(4) == 0 {
			return
		}
		bounce := &state.Bounce{Cause: "no"}
		if to != nowhere {
			if p.IntN(8) > 0 {
				bounce = nil
			}
			p.group(to).FixOutcome(state.GroupOf(from), attempt.Number, bounce != nil, 1)
		}
		if sender.Conclude(attempt, bounce, 1); p.IntN(2) == 0 {
			sender.Retry(func(state.Failed) bool { return true }, 1)
		}
	}
}

func (p *postOffice) export(_ context.Context, g call.Group, hold time.Duration) ([]byte, bool, error) {
	p.Lock()
	defer p.Unlock()
	for range 5 {
		p.step()
	}
	d := p.groups[g]
	if d == nil {
		return nil, false, nil
	}
	if p.deleted[g] {
		return state.Remains(&state.Header{Level: call.Strict, Deleted: true}, d), true, nil
	}
	p.held[g] = p.held[g] || hold > 0
	return new(state.NewArchive(&d.Header)).Part(d, "").Bytes(), false, nil
}

func TestSavedGroupsAgreeOnTheirMessages(t *testing.T) {
	for seed := range uint64(100) {
		p := &postOffice{Rand: rand.New(rand.NewPCG(seed, 0)), groups: map[call.Group]*state.Draft{}, held: map[call.Group]bool{}, deleted: map[call.Group]bool{}}
		p.count = 2 + p.IntN(30)
		var file bytes.Buffer
		w, _ := newArchiveWriter(&file)
		c := &cut{export: p.export, archive: w, saved: map[call.Group]*saved{}, summary: &Summary{Ended: time.Unix(1, 0)}}
		err := errors.Join(w.putJSON(manifestEntry, manifest{Format: backupFormat}), c.round(t.Context(), 0, func(_ context.Context, save func(call.Group)) error {
			for n := range p.count / 2 { // the others are born too late to be listed
				save(numbered(n))
			}
			return nil
		}), c.settle(t.Context()), w.putJSON(summaryEntry, c.summary), w.close())
		mail := map[call.Group]archives.Mail{}
		note := func(_ *contents, _ int, g call.Group, archive []byte) error {
			if len(archive) == 0 {
				return nil
			}
			info, err := archives.Describe(archive)
			mail[g] = info.Mail
			return err
		}
		backup, unread := readArchive(&file, note)
		if err := errors.Join(err, unread); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for g, remains := range backup.deleted {
			if err := note(nil, 0, g, remains); err != nil || backup.groups[g] != 0 {
				t.Fatalf("seed %d: the deleted %v is entry %d: %v", seed, g, backup.groups[g], err)
			}
		}
		for i := range p.count * p.count {
			from, to := numbered(i/p.count), numbered(i%p.count)
			if out, got := mail[from][to], mail[to][from].Received; got < out.Delivered || got > out.Sent {
				t.Fatalf("seed %d: %v has %+v for %v, which has received %d", seed, from, out, to, got)
			}
		}
	}
}

func TestADeletedGroupIsSavedIfAMessageWaitsForIt(t *testing.T) {
	sender := state.NewDraft(state.Header{Level: call.Strict}, noKeys{})
	sender.Send(state.OutboxMessage{To: state.GroupOf(numbered(1)), Method: "m", Reply: "returned"}, 1)
	w, _ := newArchiveWriter(io.Discard)
	c := &cut{archive: w, saved: map[call.Group]*saved{}, summary: new(Summary), export: func(_ context.Context, g call.Group, _ time.Duration) ([]byte, bool, error) {
		archive := state.NewArchive(&sender.Header)
		if g == numbered(1) {
			return archive.Bytes(), true, nil
		}
		return archive.Part(sender, "").Bytes(), false, nil
	}}
	if err := errors.Join(c.save(t.Context(), numbered(0), 0), c.settle(t.Context()), w.close()); err != nil || !c.of(numbered(1)).deleted {
		t.Errorf("the receiver is saved as %+v: %v", c.of(numbered(1)), err)
	}
}

func TestAGroupThatEndsBeforeTheDirectoryHearsOfItIsSavedAsDeleted(t *testing.T) {
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		detail := route.Ended("f/0").Err.Detail
		if strings.HasSuffix(r.URL.Path, "/remains") {
			if detail = "there never was a group"; asked.Add(1) > 1 {
				_, _ = w.Write((&archives.Archive{Level: call.Strict}).Bytes())
				return
			}
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusNotFound)
		_, _ = fmt.Fprintf(w, `{"code":"not_found","detail":%q,"applied":"no"}`, detail)
	}))
	defer node.Close()
	if _, deleted, err := Connect([]string{node.URL}, "token").export(t.Context(), numbered(0), 0); !deleted || err != nil {
		t.Errorf("deleted is %v: %v", deleted, err)
	}
}
