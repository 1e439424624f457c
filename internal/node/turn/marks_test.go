package turn

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/env"
)

// syncing is a disk that only syncs.
type syncing struct {
	env.Disk
	env.Clock
	done func()
}

func (*syncing) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}
func (*syncing) Set(_, _ []byte)                            {}
func (*syncing) Now() time.Duration                         { return time.Second }
func (d *syncing) Sync(done func())                         { d.done = done }

type write struct {
	mark           Mark
	named, covered Mark // counts. The second is zero until its turn has returned
	freed          bool
}

func TestAWriteIsFreedByTheFirstSyncAfterItsTurnAndNeverNamesAnEarlierOne(t *testing.T) {
	for seed := range uint64(300) {
		luck, disk := rand.New(rand.NewPCG(seed, 0)), new(syncing)
		node := New(env.Env{Disk: disk, Clock: disk, Rand: luck})
		lanes, writes := []*Agenda{node.NewAgenda(), node.NewAgenda()}, make([][]*write, 2)
		for range 200 {
			i := luck.IntN(len(lanes))
			switch a, step := lanes[i], luck.IntN(5); {
			case step == 0 && a.Detached():
				node.Attach(a)
			case step == 0:
				node.Detach(a)
			case step == 1:
				node.Sync()
			case step == 2 && node.Syncing():
				disk.done()
			case step == 3:
				w := &write{mark: a.Dirty()}
				a.Await(w.mark, func() { w.freed = true })
				w.named, writes[i] = a.Count(w.mark), append(writes[i], w)
			}
			for i, a := range lanes {
				if a.Drain(); !a.Detached() {
					node.Merge(a)
				}
				checkWrites(t, node, a, writes[i])
			}
		}
	}
}

func checkWrites(t *testing.T, node *Turns, a *Agenda, writes []*write) {
	for _, w := range writes {
		if w.covered == 0 && !a.Detached() {
			w.covered = node.Unsynced()
		}
		durable := w.covered != 0 && w.covered <= node.Synced()
		switch count := a.Count(w.mark); {
		case w.freed != (w.mark <= a.Synced()), w.freed && !durable, !w.freed && durable && !a.Detached():
			t.Fatalf("%+v at count %d", *w, node.Synced())
		case w.named < w.covered, count < w.covered && !durable:
			t.Fatalf("%+v is now said to be held from count %d", *w, count)
		case w.covered > node.issued && node.syncBy != Now:
			t.Fatalf("no sync is wanted for %+v", *w)
		}
	}
}

func TestSyncsGoOnDuringATurnUntilItsLeewayEnds(t *testing.T) {
	disk := new(syncing)
	node := New(env.Env{Disk: disk, Clock: disk, Rand: rand.New(rand.NewPCG(1, 0))})
	slow := node.NewAgenda()
	node.Detach(slow)
	for range leeway + 1 {
		node.Dirty()
		if node.Sync(); node.Syncing() {
			disk.done()
		}
	}
	if node.Synced() != leeway || node.SyncAt() != 0 {
		t.Errorf("%d syncs were made, and the next is due at %v", node.Synced(), node.SyncAt())
	}
	node.Attach(slow)
	if node.Sync(); !node.Syncing() {
		t.Error("the lane's return starts no sync")
	}
}
