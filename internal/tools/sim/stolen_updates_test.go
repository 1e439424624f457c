package sim

import (
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/state"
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
func (s *stage) forge(changes ...state.Change) *forgery {
	s.pass(time.Second)
	f := forgeryFor(s.g, s.a.disk.voterOf(s.g.Group))
	f.changes = changes
	for _, ch := range changes {
		f.is.Checksum.Add(ch.Key, ch.Value)
	}
	return f
}

func forgeryFor(g *group, voter *core.Voter) *forgery {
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
func (s *stage) frame(update *lie) {
	group := func(c *wire.Coder) { wire.String(c, new(state.GroupOf(s.g.Group))) }
	s.isolate(s.owner, s.a)
	s.say(s.owner, s.a, update)
	s.say(s.owner, s.a, &lie{wire.Inquiry, group})
	s.say(s.owner, s.a, &lie{wire.Finding, func(c *wire.Coder) {
		group(c)
		wire.Flags(c, new(true))
		s.a.disk.voterOf(s.g.Group).Header.Position.Code(c)
		new(state.Checksum).Code(c)
	}})
	s.restart(s.owner)
}

// held gives the first of a's keys of a kind, under the given name or its own.
func (s *stage) held(kind byte, name string) state.Change {
	s.pass(time.Second)
	prefix := slotPrefix(s.a.disk.voterOf(s.g.Group).Slot)
	key := s.a.disk.keysUnder(append(prefix, kind))[0]
	value, _ := s.a.disk.keys.Get(key)
	return state.Change{Key: key[len(prefix):] + name, Value: value}
}

func (s *stage) newValue() state.Change {
	s.putEverywhere()
	return s.held('a', "forged")
}

var _ = stolenStories.tell(story{"a stolen owner writes a value twice in one update", strict, func(s *stage) {
	value := s.newValue()
	s.frame(s.forge(value, value).bySteps())
}, []string{"a value changes once in an update"}}, story{"a stolen owner writes a value twice in a patch", strict, func(s *stage) {
	value := s.newValue()
	f := s.forge(value, value)
	s.frame(f.byPiece(&f.was.Base))
}, []string{"a key comes once in a patch"}}, story{"a stolen owner writes a value twice in a snapshot", strict, func(s *stage) {
	value := s.newValue()
	f := s.forge(value, value)
	f.is.Checksum = f.is.Checksum.Minus(f.was.Checksum)
	s.frame(f.byPiece(nil))
}, []string{"a key comes once in a piece"}}, story{"a stolen owner writes a request's record again", strict, func(s *stage) {
	s.do(s.owner, s.add(0))
	s.frame(s.forge(s.held('u', "")).bySteps())
}, []string{"a record that is missing condemns its disk"}})
