package state

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

const storyGroup Group = "kv/a"

// life is a causal group whose history a test makes by hand.
type life struct{ *Draft }

func newLife(born uint64) life {
	return life{NewDraft(Header{Born: born, Level: call.Causal}, stored{})}
}

func (l life) write() Past {
	l.Header.Version++
	return l.idle()
}

// idle commits something that no client can see.
func (l life) idle() Past {
	l.Header.Position.Seq++
	return l.Header.Past()
}

func (l life) open() *Stream {
	s := &Stream{ID: l.idle().Seq}
	l.SetStream(s)
	return s
}

func (l life) pending(s *Stream, at uint64) Past {
	p := l.Header.Past()
	p.Pending = []StreamPosition{{Stream: s.ID, At: at}}
	return p
}

func (l life) commit(s *Stream) {
	s.Position++
	l.SetStream(s)
	l.write()
}

func (l life) export() (lineage Lineage) {
	wire.MustDecode(wire.Encode(new(LineageOf(&l.Header, l))), &lineage)
	return lineage
}

func (l life) restore(from Lineage) Past {
	l.Descend(from)
	return l.write()
}

func (l life) want(t *testing.T, want Standing, pasts map[string]Past) {
	t.Helper()
	for name, p := range pasts {
		if got := l.Header.Judge(&p, storyGroup, l); got != want {
			t.Errorf("%s: the standing is %d, want %d", name, got, want)
		}
		if got := l.Header.Judge(new(l.Header.Surviving(&p, l)), storyGroup, l); got == Lost {
			t.Errorf("%s: what survives is lost too", name)
		}
	}
}

func TestASessionIsLostOnlyPastTheEndOfAStream(t *testing.T) {
	l := newLife(7)
	short, whole, other := l.open(), l.open(), l.open()
	l.commit(short)
	l.commit(whole)
	l.CutShort(short, "")
	l.seal(whole.ID)
	both := l.pending(short, 2)
	both.Join(l.pending(other, 1))
	l.want(t, Met, map[string]Past{"committed": l.pending(short, 1), "sealed whole": l.pending(whole, 1)})
	l.want(t, Lost, map[string]Past{"past the end": l.pending(short, 2), "beside a pending write": both})
	l.want(t, Behind, map[string]Past{"pending": l.pending(other, 1), "what survives": l.Header.Surviving(&both, l)})
}

func TestASessionOutlivesARestoreIfItsWritesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l := newLife(NewBorn(storyGroup, random))
	kept, lost := map[string]Past{"new": {}, "saw it empty": l.idle()}, map[string]Past{}
	kept["another group's"] = Past{Born: NewBorn("kv/b", random), Seq: 99}
	busy, quiet := l.open(), l.open()
	kept["pending, then saved"] = l.pending(busy, 1)
	lost["pending at the backup"] = l.pending(busy, 2)
	l.commit(busy)
	kept["of format 1"] = Past{Born: l.Header.Born, Seq: l.Header.Position.Seq}
	backup := l.export()
	kept["read after the backup"] = l.idle()
	stillPending := l.pending(quiet, 1)
	later := l.open()
	lost["at a later site"] = l.pending(later, 1)
	l.commit(later)
	l.seal(later.ID)
	l.commit(busy)
	lost["wrote after the backup"] = l.write()
	secondBackup := l.export()

	fresh := newLife(NewBorn(storyGroup, random))
	fresh.want(t, Lost, map[string]Past{"not restored": kept["read after the backup"], "born without a mark": {Born: 7, Seq: 1}})
	fresh.restore(backup)
	third := newLife(NewBorn(storyGroup, random))
	third.restore(fresh.export())
	for _, restored := range []life{fresh, third} {
		restored.want(t, Met, kept)
		restored.want(t, Lost, lost)
		restored.want(t, Lost, map[string]Past{"pending in the old cluster": stillPending})
	}

	l.commit(quiet)
	l.seal(quiet.ID)
	l.seal(busy.ID)
	afterwards := l.restore(backup)
	l.want(t, Met, kept)
	l.want(t, Lost, lost)
	l.want(t, Lost, map[string]Past{"pending when the restore began": stillPending})
	l.want(t, Met, map[string]Past{"since the restore": afterwards})
	l.restore(secondBackup)
	l.want(t, Met, lost)
	l.restore(Lineage{})
	l.want(t, Lost, map[string]Past{"emptied": kept["read after the backup"]})
}
