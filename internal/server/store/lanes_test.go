package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/env"
)

// laneUser has a slot and some voters to itself.
type laneUser struct {
	*Lane
	rand     *rand.Rand
	prefixes []string
	model    model
	ended    chan struct{} // while it is detached
}

// act makes a change, and reads it back in one of three ways.
func (u *laneUser) act(t *testing.T) {
	prefix := u.prefixes[u.rand.IntN(len(u.prefixes))]
	key := fmt.Sprint(prefix, u.rand.IntN(30))
	switch n := u.rand.IntN(100); {
	case n < 80:
		u.model[key] = strings.Repeat(fmt.Sprintf("%02d", n), u.rand.IntN(1<<u.rand.IntN(13)))
		u.Set([]byte(key), []byte(u.model[key]))
	case n < 98:
		u.Delete([]byte(key))
		delete(u.model, key)
	default:
		u.DeleteRange([]byte(key), []byte(prefix+"~"))
		maps.DeleteFunc(u.model, func(k, _ string) bool { return key <= k && k < prefix+"~" })
	}
	switch n := u.rand.IntN(40); {
	case n < 10:
		want, present := u.model[key]
		if got, ok := u.Get([]byte(key)); ok != present || string(got) != want {
			t.Errorf("%q is %.20q, and not %.20q", key, got, want)
		}
	case n < 15:
		u.scan(t, u.Lane, prefix)
	case n == 16:
		u.Scan([]byte("g"), []byte("h"), func(key, value []byte) bool {
			if len(value) > 0 && strings.Count(string(value), string(value[:2])) != len(value)/2 {
				t.Errorf("%q is torn", key)
			}
			return true
		})
	case n == 15:
		snapshot := u.Snapshot()
		u.scan(t, snapshot, prefix)
		snapshot.Close()
	}
}

func (u *laneUser) scan(t *testing.T, from env.Reader, prefix string) {
	got, want := model{}, maps.Clone(u.model)
	maps.DeleteFunc(want, func(k, _ string) bool { return !strings.HasPrefix(k, prefix) })
	from.Scan([]byte(prefix), []byte(prefix+"~"), func(key, value []byte) bool { got[string(key)] = string(value); return true })
	if !maps.Equal(got, want) {
		t.Errorf("a scan of %q gave %q", prefix, slices.Sorted(maps.Keys(got)))
	}
}

// lanesRig is a hub whose lanes come and go by themselves.
type lanesRig struct {
	*rig
	users   []*laneUser
	want    model   // as of the turns that have returned
	history []model // since the last sync that has ended
}

func (h *lanesRig) detach(t *testing.T, u *laneUser) {
	u.Detach()
	u.ended = make(chan struct{})
	go func() {
		defer close(u.ended)
		for range u.rand.IntN(30) {
			u.act(t)
		}
		if u.rand.IntN(2) == 0 {
			u.Flush()
		}
	}()
}

func (h *lanesRig) park(u *laneUser) {
	if u.ended != nil {
		<-u.ended
		u.ended = nil
		u.Attach()
		h.note(u)
	}
}

func (h *lanesRig) note(u *laneUser) {
	maps.DeleteFunc(h.want, func(key, _ string) bool {
		return slices.ContainsFunc(u.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	})
	maps.Copy(h.want, u.model)
	h.history = append(h.history, maps.Clone(h.want))
}

func (h *lanesRig) parkAll() {
	for _, u := range h.users {
		h.park(u)
	}
}

func TestAPowerCutKeepsWholeTurnsOfDetachedLanesInTheOrderOfTheirReturn(t *testing.T) {
	r, files := rand.New(rand.NewPCG(1, 2)), newCrashable()
	h := &lanesRig{rig: newRig(t, files, "store"), want: model{}, history: []model{{}}}
	for i, lane := range h.Lanes(4) {
		slot := "d\x00\x00\x00\x00\x00\x00\x00" + string(rune(1+i))
		h.users = append(h.users, &laneUser{Lane: lane, rand: rand.New(rand.NewPCG(3, uint64(i))), prefixes: []string{slot + "k", slot + "t", fmt.Sprint("g", i, "/")}, model: model{}})
	}
	for step := range 3000 {
		switch u, n := h.users[r.IntN(len(h.users))], r.IntN(10); {
		case n < 7:
			h.park(u)
			h.detach(t, u)
		case n < 8:
			h.park(u)
			u.act(t)
			h.note(u)
		default:
			h.want["hub"] = fmt.Sprint(step)
			h.Set([]byte("hub"), []byte(h.want["hub"]))
			h.sync()
			h.history = []model{maps.Clone(h.want)}
		}
		if h.Swamped() || h.NeedsLanes() && r.IntN(10) == 0 { // a hub that is late must do no harm
			h.parkAll()
		}
		if h.EndTurn(); step%60 == 0 {
			h.endRetirement(r.IntN(2) == 0)
			after := newRig(t, files.cut(vfs.CrashCloneCfg{RNG: r, UnsyncedDataPercent: r.IntN(101)}), "store")
			if got := read(after); !slices.ContainsFunc(h.history, func(m model) bool { return maps.Equal(m, got) }) {
				t.Errorf("a power cut at step %d leaves a state that no return since the last sync has", step)
			}
			after.mustClose(t)
		}
	}
	if h.parkAll(); h.log.Layers < 10 || !maps.Equal(read(h), h.want) {
		t.Errorf("after %d layers the store has %d keys, of %d", h.log.Layers, len(read(h)), len(h.want))
	}
	h.mustClose(t)
}

func TestAStoreClosesWithoutTheTurnOfALaneThatNeverReturned(t *testing.T) {
	files := newCrashable()
	s := newRig(t, files, "store")
	lane := s.Lanes(2)[0]
	lane.Set([]byte("returned"), nil)
	lane.Detach()
	lane.Set([]byte("cut short"), nil)
	lane.Get([]byte("in Pebble"))
	s.mustClose(t)
	s = newRig(t, files, "store")
	if got := read(s); !maps.Equal(got, model{"returned": ""}) {
		t.Errorf("it has %q", got)
	}
	s.mustClose(t)
}
