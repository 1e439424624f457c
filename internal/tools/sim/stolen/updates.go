package stolen

import (
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A thief that owns a group can try to leave a replica which fails its check, and then say that its own is sound.

// forgery is an update that a thief sends to a's voter.
type forgery struct {
	address func(*wire.Coder)
	was, is state.Header
	changes []state.Change
}

// forge begins an update whose checksum is a's own, plus each of the changes as if its key were new.
func forge(s *stage.Stage, changes ...state.Change) *forgery {
	s.Pass(time.Second)
	f := forgeryFor(s.G, s.A.Disk.VoterOf(s.G.Group))
	f.changes = changes
	for _, ch := range changes {
		f.is.Checksum.Add(ch.Key, ch.Value)
	}
	return f
}

func forgeryFor(g *sim.TrackedGroup, voter *core.Voter) *forgery {
	f := &forgery{was: voter.Header, is: voter.Header}
	f.is.Position.Seq++
	f.is.Base = f.is.Position
	f.address = func(c *wire.Coder) {
		wire.String(c, new(state.GroupOf(g.Group)))
		voter.ID.Code(c)
		f.is.Position.Ballot.Code(c)
	}
	return f
}

func (f *forgery) update(rest func(*wire.Coder)) *lie {
	return &lie{wire.Update, func(c *wire.Coder) {
		f.address(c)
		for range 5 { // the ask, the spare time, pending calls, flags and the mark
			wire.Uint(c, new(uint8(0)))
		}
		f.is.CodeUnder(c, &f.is.Position.Ballot)
		rest(c)
	}}
}

func (f *forgery) bySteps() *lie {
	return f.update(func(c *wire.Coder) {
		wire.Uint(c, new(uint8(1)))
		f.was.Base.CodeUnder(c, &f.is.Position.Ballot)
		f.is.Base.CodeUnder(c, &f.is.Position.Ballot)
		new(state.Batch(nil).With(f.changes)).Code(c)
		wire.Flags(c, new(false))
	})
}

func (f *forgery) byPiece(patchOf *state.Position) *lie {
	return f.update(func(c *wire.Coder) {
		wire.Uint(c, new(uint8(0)))
		wire.Flags(c, new(true))
		wire.Uint(c, new(uint8(1)))
		wire.Uint(c, new(uint8(0)))
		wire.Flags(c, new(true), new(false))
		wire.Slice(c, &f.changes)
		wire.Optional(c, &patchOf)
	})
}

// frame has the owner, as a thief, send a forgery and have it checked. Then the owner is revoked, for all that a can tell.
func frame(s *stage.Stage, update *lie) {
	group := func(c *wire.Coder) { wire.String(c, new(state.GroupOf(s.G.Group))) }
	s.Isolate(s.Owner, s.A)
	say(s, s.Owner, s.A, update)
	say(s, s.Owner, s.A, &lie{wire.Inquiry, group})
	say(s, s.Owner, s.A, &lie{wire.Finding, func(c *wire.Coder) {
		group(c)
		wire.Flags(c, new(true))
		s.A.Disk.VoterOf(s.G.Group).Header.Position.Code(c)
		new(state.Checksum).Code(c)
	}})
	s.Restart(s.Owner)
}

// held gives the first of a's keys of a kind, under the given name or its own.
func held(s *stage.Stage, kind byte, name string) state.Change {
	s.Pass(time.Second)
	prefix := sim.SlotPrefix(s.A.Disk.VoterOf(s.G.Group).Slot)
	key := s.A.Disk.KeysUnder(append(prefix, kind))[0]
	value, _ := s.A.Disk.Keys.Get(key)
	return state.Change{Key: key[len(prefix):] + name, Value: value}
}

func newValue(s *stage.Stage) state.Change {
	s.PutEverywhere()
	return held(s, 'a', "forged")
}

var _ = Stories.Tell(stage.Story{Name: "a stolen owner writes a value twice in one update", Kind: stage.Strict, Play: func(s *stage.Stage) {
	value := newValue(s)
	frame(s, forge(s, value, value).bySteps())
}, Catches: []string{"a value changes once in an update"}}, stage.Story{Name: "a stolen owner writes a value twice in a patch", Kind: stage.Strict, Play: func(s *stage.Stage) {
	value := newValue(s)
	f := forge(s, value, value)
	frame(s, f.byPiece(&f.was.Base))
}, Catches: []string{"a key comes once in a patch"}}, stage.Story{Name: "a stolen owner writes a value twice in a snapshot", Kind: stage.Strict, Play: func(s *stage.Stage) {
	value := newValue(s)
	f := forge(s, value, value)
	f.is.Checksum = f.is.Checksum.Minus(f.was.Checksum)
	frame(s, f.byPiece(nil))
}, Catches: []string{"a key comes once in a piece"}}, stage.Story{Name: "a stolen owner writes a request's record again", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Do(s.Owner, s.Add(0))
	frame(s, forge(s, held(s, 'u', "")).bySteps())
}, Catches: []string{"a record that is missing condemns its disk"}})
