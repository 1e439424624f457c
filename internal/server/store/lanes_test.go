package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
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
}

// act makes a change, and reads it back in one of three ways.
func (u *laneUser) act(t *testing.T) {
	prefix := u.prefixes[u.rand.IntN(len(u.prefixes))]
	key := fmt.Sprint(prefix, u.rand.IntN(30))
	switch n := u.rand.IntN(100); {
	case n < 80:
		u.model[key] = strings.Repeat(fmt.Sprint(n), u.rand.IntN(1<<u.rand.IntN(13)))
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

func TestLanesReadTheirOwnWritesAndShareOneLog(t *testing.T) {
	r, files := rand.New(rand.NewPCG(1, 2)), newCrashable()
	s := newRig(t, files, "store")
	var users []*laneUser
	for i, lane := range s.Lanes(4) {
		slot := "d\x00\x00\x00\x00\x00\x00\x00" + string(rune(1+i))
		users = append(users, &laneUser{lane, rand.New(rand.NewPCG(3, uint64(i))), []string{slot + "k", slot + "t", fmt.Sprint("g", i, "/")}, model{}})
	}
	for range 300 {
		users[r.IntN(len(users))].act(t)
		var all sync.WaitGroup
		s.Fork()
		for _, u := range users {
			all.Go(func() {
				for range u.rand.IntN(30) {
					u.act(t)
				}
				u.Flush()
			})
		}
		all.Wait()
		s.Join()
		s.sync()
	}
	after := newRig(t, files.cut(vfs.CrashCloneCfg{RNG: r}), "store")
	want := model{}
	for _, u := range users {
		maps.Copy(want, u.model)
	}
	if !maps.Equal(read(after), want) {
		t.Error("after a power cut the store lacks some synced writes")
	}
	s.mustClose(t)
	after.mustClose(t)
}
