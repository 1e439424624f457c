package operate

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const coins, purses = 24, 8

// A market has groups that pass numbered coins to each other. Batches break off, messages fail, answers get lost, and groups are born and deleted.
type market struct {
	*testing.T
	*rand.Rand
	now     int64
	calm    bool
	groups  map[call.Group]*state.Draft
	held    map[call.Group]bool
	forgone map[string]bool // coins that were deleted with their group
}

func (m *market) group(g call.Group) *state.Draft {
	if m.groups[g] == nil {
		m.groups[g] = state.NewDraft(state.Header{Level: call.Strict, Born: m.Uint64()}, noKeys{})
	}
	return m.groups[g]
}

func (m *market) archive(g call.Group) *archives.Archive {
	d := m.groups[g]
	archive := state.NewArchive(&d.Header)
	if !d.Header.Deleted {
		return archive.Part(d, "")
	}
	if remains, err := archives.Parse(state.Remains(&d.Header, d)); err == nil {
		return remains
	}
	return &archive
}

func coinsOf(archive *archives.Archive) (held []string) {
	for _, key := range archive.Contents(time.Time{}).Keys {
		held = append(held, string(key.Key))
	}
	return held
}

func (m *market) step() {
	from, to := numbered(m.IntN(purses)), numbered(min(m.IntN(purses), m.IntN(purses)))
	d := m.groups[from]
	if m.now += m.Int64N(2); d == nil || d.Header.Deleted {
		return
	}
	switch own, n := coinsOf(m.archive(from)), m.IntN(40); {
	case n < 10:
		for _, coin := range own[:m.IntN(len(own)+1)] {
			reply := []string{"", "returned"}[m.IntN(2)]
			d.Apply([]function.Effect{{Op: function.Delete, Key: coin}, {Op: function.Send, To: to, Method: "take", Value: []byte(coin), Key: reply}}, m.now)
		}
	case n == 10 && !state.HasMessages(d):
		for _, coin := range own {
			m.forgone[coin] = true
		}
		d.Header.Deleted = true
	default:
		m.postAll(from)
	}
}

func (m *market) postAll(from call.Group) {
	d := m.groups[from]
	m.now += m.Int64N(2000)
	d.Expire(m.now)
	for to := state.NextReceiver(d, ""); to != "" && !m.held[from]; to = state.NextReceiver(d, to) {
		if batch := state.NextBatch(d, to); batch != nil && !m.held[to.Public()] {
			if progress := m.arrive(state.GroupOf(from), to.Public(), batch); m.calm || m.IntN(4) > 0 {
				if d.ConcludeBatch(batch, progress, m.now); progress.Returned {
					d.Send(state.OutboxMessage{To: state.GroupOf(from), Method: "returned", Argument: batch[0].OutboxMessage.Argument}, m.now)
				}
				d.Gather(to)
			}
		}
	}
}

func (m *market) arrive(from state.Group, to call.Group, batch []state.Attempt) (progress state.Progress) {
	d := m.group(to)
	if d.Header.Deleted {
		switch took, known := m.archive(to).Took(from, batch); {
		case !known:
			return state.Progress{Bounce: &state.Bounce{Unsure: true}}
		case took > 0:
			return state.Progress{Last: uint64(took - 1)}
		case batch[0].OutboxMessage.Reply != "":
			return state.Progress{Returned: true}
		}
		return state.Progress{Bounce: &state.Bounce{Cause: "deleted"}}
	}
	_, repeat := state.Outcome(d, from, batch[0].Number, false)
	for i, a := range batch {
		bounce, fixed := state.Outcome(d, from, a.Number, false)
		if !fixed && repeat {
			break
		} else if !fixed {
			if !m.calm && m.IntN(4) == 0 {
				bounce = &state.Bounce{Cause: "not now"}
			} else {
				m.take(d, string(a.OutboxMessage.Argument))
			}
			d.FixOutcome(from, a.Number, bounce != nil, m.now)
		}
		if progress = (state.Progress{Last: uint64(i), Bounce: bounce}); bounce != nil {
			break
		}
	}
	return progress
}

func (m *market) take(d *state.Draft, coin string) {
	if _, has := (state.Values{Keys: d}).Get(coin); has {
		m.Fatalf("a group is given coin %s, which it has", coin)
	}
	d.Apply([]function.Effect{{Op: function.Put, Key: coin}}, m.now)
}

// backUp is a cut of one export at a time, so that a seed has one outcome.
func (m *market) backUp() []byte {
	var file bytes.Buffer
	w, _ := newArchiveWriter(&file)
	c := &cut{archive: w, saved: map[call.Group]*saved{}, summary: &Summary{Ended: time.Unix(1, 0)}}
	c.export = func(_ context.Context, g call.Group, hold time.Duration) ([]byte, bool, error) {
		for range m.IntN(30) {
			m.step()
		}
		if m.groups[g] == nil {
			return nil, false, nil
		}
		m.held[g] = m.held[g] || hold > 0
		return m.archive(g).Bytes(), m.groups[g].Header.Deleted, nil
	}
	err := w.putJSON(manifestEntry, manifest{Format: backupFormat})
	for round, due := 0, m.living(); len(due) > 0; round, due = round+1, slices.SortedFunc(slices.Values(c.early()), byName) {
		for _, g := range due {
			err = errors.Join(err, c.save(m.Context(), g, time.Duration(round/3)))
		}
	}
	if err := errors.Join(err, w.putJSON(summaryEntry, c.summary), w.close()); err != nil {
		m.Fatal(err)
	}
	clear(m.held)
	return file.Bytes()
}

func (m *market) living() (groups []call.Group) {
	for n := range purses {
		if d := m.groups[numbered(n)]; d != nil && !d.Header.Deleted {
			groups = append(groups, numbered(n))
		}
	}
	return groups
}

// restore reports whether the plan lets it begin.
func (m *market) restore(file []byte) bool {
	states := map[call.Group][]byte{}
	backup, err := readArchive(bytes.NewReader(file), func(_ *contents, _ int, g call.Group, state []byte) error {
		states[g] = state
		return nil
	})
	if err != nil {
		m.Fatal(err)
	}
	gone := map[call.Group]archives.Receipts{}
	for g, d := range m.groups {
		if saved, err := archives.Parse(states[g]); d.Header.Deleted && err == nil && len(saved.Owes(m.archive(g))) > 0 {
			return false
		} else if d.Header.Deleted && backup.deleted[g] == nil {
			gone[g] = m.archive(g).Receipts()
		}
	}
	for n := range purses {
		g := numbered(n)
		archive, err := archives.Parse(append(states[g], backup.deleted[g]...))
		if err != nil {
			archive = &archives.Archive{Level: call.Strict}
		}
		archive.Exact = true
		archive.Doubt(g, gone, m.now)
		if d := m.group(g); !d.Header.Deleted {
			if err := d.Import(archive, 1, m.now); err != nil || d.Header.Importing {
				m.Fatalf("the import of %v isn't done: %v", g, err)
			}
			d.Header.Deleted = backup.deleted[g] != nil
		}
	}
	return true
}

// audit lets all messages go that can.
func (m *market) audit() (unsure int) {
	m.calm = true
	for range 4 * coins {
		m.now += 600_000
		for _, g := range m.living() {
			m.postAll(g)
		}
	}
	places, doubted := map[string]int{}, map[string]bool{}
	for _, g := range m.living() {
		for _, coin := range coinsOf(m.archive(g)) {
			places[coin]++
		}
		m.groups[g].Scan("o", "p", func(_, value []byte) bool { // the outbox, where some wait behind messages that fail for good
			var message state.OutboxMessage
			if wire.MustDecode(value, &message); message.Failure == nil {
				places[string(message.Argument)]++
			}
			return true
		})
		state.ScanFailed(m.groups[g], "", func(f state.Failed) bool {
			if coin := string(f.OutboxMessage.Argument); f.OutboxMessage.Unsure {
				doubted[coin] = true
			} else {
				places[coin]++
			}
			return true
		})
	}
	for n := range coins {
		if coin := strconv.Itoa(n); places[coin] > 1 || places[coin] == 0 && !doubted[coin] && !m.forgone[coin] {
			m.Fatalf("coin %s is in %d places", coin, places[coin])
		}
	}
	return len(doubted)
}

func TestEachCoinOutlastsABackupAndARestore(t *testing.T) {
	var refused, unsure int
	for seed := range uint64(300) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := &market{T: t, Rand: rand.New(rand.NewPCG(seed, 5)), now: 1 << 40, groups: map[call.Group]*state.Draft{}, held: map[call.Group]bool{}, forgone: map[string]bool{}}
			for n := range coins {
				m.take(m.group(numbered(n%3)), strconv.Itoa(n))
			}
			for range m.IntN(200) {
				m.step()
			}
			file := m.backUp()
			for range m.IntN(200) {
				m.step()
			}
			if seed%3 == 0 { // a new cluster
				clear(m.groups)
			}
			if m.now += 1000; !m.restore(file) {
				refused++
			}
			unsure += m.audit()
		})
	}
	if refused == 0 || unsure == 0 {
		t.Errorf("%d restores were refused, and %d coins were in doubt", refused, unsure)
	}
}
