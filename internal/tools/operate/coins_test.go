package operate

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

var coinSeeds = flag.Uint64("coins", 300, "how many seeds pass coins through a backup and a restore")

const coins, purses = 24, 8

// Every other purse has this life span, in milliseconds.
const purseLasts = 150_000

func mortal(g call.Group) bool {
	return slices.Contains([]call.Group{numbered(1), numbered(3), numbered(5), numbered(7)}, g)
}

// A market has groups that pass numbered coins to each other. Batches break off, messages fail, answers get lost, and groups are born, end, and are deleted or imported.
type market struct {
	*testing.T
	*rand.Rand
	now     int64
	calm    bool
	groups  map[call.Group]*state.Draft
	held    map[call.Group]bool
	forgone map[string]bool // coins that were deleted with their group
	exports map[call.Group][]byte
	*reached
}

// reached counts what the seeds have come to.
type reached struct{ ends, imports, revivals, refusals, doubts int }

func newMarket(t *testing.T, seed uint64, all *reached) *market {
	return &market{
		T: t, Rand: rand.New(rand.NewPCG(seed, 5)), now: 1 << 40, reached: all,
		groups: map[call.Group]*state.Draft{}, held: map[call.Group]bool{}, forgone: map[string]bool{}, exports: map[call.Group][]byte{},
	}
}

func (m *market) group(g call.Group) *state.Draft {
	if m.groups[g] == nil {
		m.groups[g] = state.NewDraft(state.Header{Level: call.Strict, Born: state.NewBorn(state.GroupOf(g), m.Rand)}, noKeys{})
		m.groups[g].SetLife(state.Life{Began: m.now})
	}
	return m.groups[g]
}

func (m *market) archive(g call.Group) *archives.Archive {
	d := m.groups[g]
	archive := state.NewArchive(&d.Header)
	if !d.Header.Deleted {
		archive.Source, archive.Born = state.GroupOf(g), d.Header.Born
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
	life, _ := state.LifeOf(d)
	switch own, n := coinsOf(m.archive(from)), m.IntN(40); {
	case mortal(from) && m.now > life.Began+purseLasts && !m.held[from] && !state.HasWork(&d.Header, d, m.now):
		m.ends++
		m.delete(from)
	case n < 10:
		for _, coin := range own[:m.IntN(len(own)+1)] {
			reply := []string{"", "returned"}[m.IntN(2)]
			d.Apply([]function.Effect{{Op: function.Delete, Key: coin}, {Op: function.Send, To: to, Method: "take", Value: []byte(coin), Key: reply}}, m.now)
		}
	case n == 10 && !state.HasMessages(d):
		m.delete(from)
	case n == 11, n == 12:
		m.exports[from] = m.archive(from).Bytes()
	case n == 13, n == 14:
		m.importAgain(from)
	default:
		m.postAll(from)
	}
}

func (m *market) delete(g call.Group) {
	m.forgo(m.archive(g), m.groups[g])
	m.groups[g].Header.Deleted = true
}

func (m *market) revive(g call.Group) {
	next := m.groups[g].Header.Config.Generation().Revival()
	delete(m.groups, g)
	m.group(g).Header.Config = next.FirstConfig(nil)
	m.revivals++
}

// forgo gives up the coins that an archive holds or has yet to send, if they were then deleted with its group.
func (m *market) forgo(archive *archives.Archive, deleted *state.Draft) {
	saved := coinsOf(archive)
	for _, ch := range archive.Keys {
		if message := new(state.OutboxMessage); strings.Contains("fo", ch.Key[:1]) && wire.Decode(ch.Value, message) == nil { // failed, or in the outbox
			saved = append(saved, string(message.Argument))
		}
	}
	for _, coin := range saved {
		if _, had := (state.Values{Keys: deleted}).Get(coin); had {
			m.forgone[coin] = true
		}
	}
}

// importAgain is a plain import of a group's last export, if that has the same coins: only its messages could then double one.
func (m *market) importAgain(g call.Group) {
	if archive, err := archives.Parse(m.exports[g]); err == nil && slices.Equal(coinsOf(archive), coinsOf(m.archive(g))) {
		m.imports++
		m.put(g, archive)
	}
}

func (m *market) put(g call.Group, archive *archives.Archive) {
	d := m.group(g)
	archive.SortOutMail(state.GroupOf(g), &d.Header, d)
	if err := d.Import(archive, 1, m.now, m.now); err != nil || d.Header.Importing {
		m.Fatalf("the import of %v isn't done: %v", g, err)
	}
}

func (m *market) trade() {
	for range m.IntN(200) {
		m.step()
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

// restore reports whether the plan lets it begin. Forgone are the coins that had been given up when the backup ended.
func (m *market) restore(file []byte, forgone map[string]bool, revives bool) bool {
	states := map[call.Group][]byte{}
	backup, err := readArchive(bytes.NewReader(file), func(_ *contents, _ int, g call.Group, state []byte) error {
		states[g] = state
		return nil
	})
	if err != nil {
		m.Fatal(err)
	}
	ended := map[call.Group]bool{}
	for g, d := range m.groups {
		if saved, err := archives.Parse(states[g]); !d.Header.Deleted || err != nil {
			continue
		} else if ended[g] = mortal(g) || len(saved.Owes(m.archive(g))) > 0; ended[g] && !revives {
			return false
		}
	}
	m.forgone = forgone
	gone := map[call.Group]archives.Receipts{}
	for g, d := range m.groups {
		if ended[g] {
			m.revive(g)
		} else if d.Header.Deleted && backup.deleted[g] == nil {
			gone[g] = m.archive(g).Receipts()
			if saved, err := archives.Parse(states[g]); err == nil {
				m.forgo(saved, d)
			}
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
			m.put(g, archive)
			d.Raise(state.Barrier{Imported: true})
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
	var all reached
	for seed := range *coinSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := newMarket(t, seed, &all)
			for n := range coins {
				m.take(m.group(numbered(n%3)), strconv.Itoa(n))
			}
			m.trade()
			file := m.backUp()
			forgone := maps.Clone(m.forgone)
			if m.trade(); seed%3 == 0 { // a new cluster
				clear(m.groups)
				clear(m.exports) // an import sends the messages of another cluster's file, as it adds the keys
			}
			for range 1 + seed%2 {
				if m.now += 1000; !m.restore(file, maps.Clone(forgone), seed%5 > 0) {
					m.refusals++
				}
				if m.IntN(2) == 0 {
					m.trade()
				}
			}
			m.doubts += m.audit()
		})
	}
	if min(all.ends, all.imports, all.revivals, all.refusals, all.doubts) == 0 {
		t.Errorf("the seeds reach too little: %+v", all)
	}
}

func TestARevivedGroupSendsNoMessageOfItsOwnExportAgain(t *testing.T) {
	m, g := newMarket(t, 0, new(reached)), numbered(1)
	m.calm = true
	m.group(g).Send(state.OutboxMessage{To: state.GroupOf(numbered(0)), Method: "take", Argument: []byte("0")}, m.now)
	export := m.archive(g)
	m.postAll(g)
	m.revive(g)
	m.group(g).Raise(state.Barrier{Imported: true})
	if m.put(g, export); state.NextReceiver(m.group(g), "") != "" || !state.HasMessages(m.group(g)) {
		t.Error("the message isn't kept as one that may have run")
	}
}

func TestARevivedGroupKeepsTheMessageOfAnotherClustersExport(t *testing.T) {
	home, other, g := newMarket(t, 0, new(reached)), newMarket(t, 1, new(reached)), numbered(1)
	send := func(m *market, coin string) {
		m.group(g).Send(state.OutboxMessage{To: state.GroupOf(numbered(0)), Method: "take", Argument: []byte(coin)}, m.now)
	}
	home.calm = true
	home.group(g)
	home.revive(g)
	home.put(g, &archives.Archive{Level: call.Strict, Exact: true})
	home.group(g).Raise(state.Barrier{Imported: true})
	send(home, "0")
	home.postAll(g)

	saved := home.archive(g)
	saved.Exact, other.now = true, home.now+1000
	other.put(g, saved)
	send(other, "1")
	if home.put(g, other.archive(g)); !state.HasMessages(home.group(g)) {
		t.Error("the message is neither sent nor kept")
	}
}
