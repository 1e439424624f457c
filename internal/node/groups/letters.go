package groups

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const maxLooks = 256 // at receivers, in one search for letters to send

// deliver sends each receiver the group's next letter for it. It goes round them, so that none can starve the others.
func (s *Server) deliver(g *group) {
	g.laps = 2 // the rest of this one, and then a whole one
	s.search(g)
}

// tickSearches lets one group go on that has more receivers than it could look at.
func (s *Server) tickSearches() {
	if len(s.searches) == 0 {
		return
	}
	g := s.searches[0]
	s.searches, g.searching = s.searches[1:], false
	if g.Pins--; g.Owns() {
		s.search(g)
	}
}

func (s *Server) search(g *group) {
	if g.Header.Importing || g.Header.Deleted {
		return
	}
	var first state.Group
	for looks := range maxLooks {
		if !s.deliveries.roomFor(g.delivering, s.Now()) {
			return
		}
		to := state.NextReceiver(g.Keys(), g.lastReceiver)
		if to == "" && g.lastReceiver != "" {
			to, g.laps = state.NextReceiver(g.Keys(), ""), g.laps-1
		}
		if to == "" {
			g.lastReceiver = ""
		}
		if to == first || looks == 0 && state.LettersHeld(g.Keys(), s.Health.Time().UnixMilli()) {
			return
		}
		if g.lastReceiver = to; looks == 0 {
			first = to
		}
		if !slices.Contains(g.delivering, to) && s.deliveries.roomAt(to, s.Now()) {
			if attempt := state.NextAttempt(g.Keys(), to); attempt != nil {
				s.attempt(g, attempt)
			}
		}
	}
	if g.laps > 0 && !g.searching && !mutant.On("a search for letters waits for the next wake") {
		g.searching, s.searches = true, append(s.searches, g)
		g.Pins++
	}
}

// attempt posts a letter once it is committed. If no outcome comes, the group's next wake makes the same attempt again.
func (s *Server) attempt(g *group, a *state.Attempt) {
	to, epoch, barrier := a.Letter.To, g.Header.Epoch, state.BarrierOf(g.Keys())
	began := s.Links.CatalogVersion // before the read, which shows that no restore has held the group since
	g.delivering = append(g.delivering, to)
	g.Pins++
	end := s.deliveries.begin(to, len(a.Letter.Argument), s.Now())
	finish := func(bounce *state.Bounce, heard bool) {
		end()
		s.betweenRuns(g, func() {
			g.Pins--
			g.delivering = slices.DeleteFunc(g.delivering, func(other state.Group) bool { return other == to })
			switch {
			case !heard || !g.Owns() || g.Header.Epoch != epoch:
			case state.BarrierOf(g.Keys()) != barrier && !mutant.On("sender drops a letter under a restore's hold"):
				s.deliver(g) // that restore may turn the receiver back, and counts on the sender to keep the letter
			default:
				s.concludeAttempt(g, a, bounce)
			}
		})
	}
	// An owner may bounce a letter itself, for want of a function. One that it has replaced must not post that attempt
	// once the function is there. So an owner first sees the function, and then that it is still the owner.
	deployed := s.catalog.Current(to.Public().Function) != nil || mutant.On("deposed owner posts to a new function")
	post := func(ok bool) {
		if !ok {
			finish(nil, false)
			return
		}
		s.invoker.Resolve(to.Public(), "", call.Caller{}, call.DefaultTimeout, func(err *call.Error) {
			switch {
			case err == nil && deployed:
				s.post(g.Group, a, began, finish)
			case err != nil && (err.Code == call.NotFound || err.Code == call.BadRequest || err.Code == call.TooLarge):
				finish(&state.Bounce{Cause: err.Detail, Version: s.versionOf(to), Missing: true}, true)
			default:
				finish(nil, false)
			}
		})
	}
	if mutant.On("send an uncommitted letter") {
		s.Later(func() { post(true) })
	} else {
		g.Read(core.Linearizable, post)
	}
}

// post calls a letter's receiver.
func (s *Server) post(from state.Group, a *state.Attempt, began uint64, done func(bounce *state.Bounce, heard bool)) {
	d := s.catalog.Current(a.Letter.To.Public().Function)
	c := &route.Call{
		Group: a.Letter.To, Op: route.Deliver, Method: a.Letter.Method, Argument: a.Letter.Argument,
		Caller: call.Caller{Kind: call.FromGroup, ID: string(from)}, FunctionVersion: d.Version, Began: began,
		Letter: route.Letter{Number: a.Number, Imported: a.Letter.Imported},
	}
	if a.Passes && !mutant.On("letter passes those that a deploy has mended") {
		c.FunctionVersion, c.Letter.OnlyThatVersion = min(a.Version, d.Version), true
	}
	s.router.Send(c, route.Options{Create: d.Manifest.Level, AtDefault: true}, func(answer *route.Answer) {
		s.deliveries.note(a.Letter.To, answer.Err == nil || answer.Deleted || answer.Level != 0, s.Now())
		switch {
		case answer.Deleted:
			s.askRemains(from, a, &state.Bounce{Cause: answer.Err.Detail, Version: d.Version, Missing: true}, done)
		case answer.Err != nil || len(answer.Result) == 0:
			done(nil, answer.Err == nil)
		default:
			bounce := new(state.Bounce)
			done(bounce, wire.Decode(answer.Result, bounce) == nil)
		}
	})
}

// askRemains bounces an attempt whose receiver has been deleted, unless it had run by then.
func (s *Server) askRemains(from state.Group, a *state.Attempt, bounce *state.Bounce, done func(bounce *state.Bounce, heard bool)) {
	s.router.Remains(a.Letter.To, func(data []byte, err *call.Error) {
		remains, unreadable := state.ParseArchive(data)
		switch {
		case err != nil && err.Code != call.NotFound:
			done(nil, false)
		case unreadable == nil && remains != nil && remains.Took(from, a) && !mutant.On("a deleted receiver forgets what it took"):
			done(nil, true)
		default:
			done(bounce, true)
		}
	})
}

func (s *Server) concludeAttempt(g *group, a *state.Attempt, bounce *state.Bounce) {
	d, now := g.Draft(), s.Health.Time().UnixMilli()
	if failure := d.Conclude(a, bounce, now); failure != nil {
		s.logFailedLetter(g, a.Letter, failure)
		if failure.Version < s.versionOf(a.Letter.To) { // a deploy has overtaken the answer
			s.failing.check(g.Group)
		}
	}
	s.write(g, d, nil)
	s.deliver(g)
}

// versionOf is the latest version of a group's function that this node knows, or zero.
func (s *Server) versionOf(name state.Group) uint64 {
	if d := s.catalog.Current(name.Public().Function); d != nil {
		return d.Version
	}
	return 0
}
