package disks

import (
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// purse is a group of 7 gold, at the stage's owner, that the checker doesn't hear of.
type purse struct {
	*stage.Stage
	name call.Group
}

func newPurse(s *stage.Stage) purse {
	p := purse{s, call.Group{Function: "purse", Name: "ann"}}
	p.deploy("plain")
	s.Write(p.name, "buy", sim.Argument{N: 7})
	p.moveTo(s.Owner)
	return p
}

func (p purse) deploy(release string) { p.DeployAs("purse", "purse "+release, function.AnyPlayer) }

func (p purse) moveTo(m *sim.Machine) {
	p.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(p.name, m.Name, done) })
}

func (p purse) request(method, player string, order call.Order) call.Request {
	return call.Request{
		Group: p.name, Method: method, Argument: sim.Encode(sim.Argument{N: 1}), ID: p.TimedID(0), Order: order,
		Caller: call.Caller{Kind: call.Player, ID: player},
	}
}

func (p purse) mustHold(gold int64) {
	var result struct{ Gold int64 }
	reply := p.CallAt(p.A, p.request("gold", "ann", call.Order{}))
	if json.Unmarshal(reply.Result, &result) != nil || result.Gold != gold {
		p.Failf("the purse should hold %d, and gives %s, %v", gold, reply.Result, reply.Err)
	}
}

func codeOf(reply call.Reply) call.Code {
	if reply.Err == nil {
		return ""
	}
	return reply.Err.Code
}

// undo follows a spoiler. A hook that fails can only be mended.
func (p purse) undo(refusal call.Code) {
	if refusal == call.FunctionError {
		p.deploy("mended")
	} else {
		p.deploy("plain")
	}
}

// spoilers are the deploys after which a purse takes no new purchase of a player.
var spoilers = []struct {
	code   call.Code
	deploy func(purse)
}{
	{call.NotFound, func(p purse) { p.deploy("without buy") }},
	{call.Forbidden, func(p purse) { p.DeployAs("purse", "purse closed", function.NoPlayers) }},
	{call.FunctionError, func(p purse) { p.deploy("broken") }},
}

var _ = Stories.Tell(
	stage.Story{Name: "a migration comes back from a worker after the group has been migrated elsewhere", Kind: stage.Strict, Play: func(s *stage.Stage) {
		p := newPurse(s)
		p.deploy("in cents")
		s.SlowCalls, s.SlowTime = 1, 40*time.Second
		s.Send(s.Owner, p.request("gold", "ann", call.Order{}), func(call.Reply) {})
		s.Pass(100 * ms)
		s.SlowCalls = 0
		resume := s.Once(s.Owner.Pause())
		s.Pass(time.Second)
		p.mustHold(700)
		resume()
		p.moveTo(s.Owner)
		s.Pass(s.SlowTime)
		p.mustHold(700)
	}, Catches: []string{"a migration runs again"}},

	stage.Story{Name: "a write is repeated after a deploy that would refuse it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		p := newPurse(s)
		for _, spoiler := range spoilers {
			buy := p.request("buy", "ann", call.Order{})
			first := s.CallAt(s.C, buy)
			spoiler.deploy(p)
			if again := s.CallAt(s.D, buy); again.Err != nil || string(again.Result) != string(first.Result) || again.Version != first.Version {
				s.Failf("a write got %s, and its repeat %s, %v", first.Result, again.Result, again.Err)
			}
			if fresh := s.CallAt(s.D, p.request("buy", "ann", call.Order{})); codeOf(fresh) != spoiler.code || fresh.Err.MaybeApplied {
				s.Failf("a new write gets %+v, not %s", fresh.Err, spoiler.code)
			}
			p.undo(spoiler.code)
		}
	}},

	stage.Story{Name: "a write is given up after a deploy that would refuse it, and arrives after the rollback", Kind: stage.Strict, Play: func(s *stage.Stage) {
		p := newPurse(s)
		for _, spoiler := range spoilers {
			late := p.request("buy", "ann", call.Order{Nonce: 1})
			spoiler.deploy(p)
			givenUp := late
			givenUp.Order.Firm, givenUp.Order.GivenUp = true, true
			s.CallAt(s.C, givenUp)
			p.undo(spoiler.code)
			s.CallAt(s.D, late)
			p.mustHold(7)
		}
	}},

	stage.Story{Name: "an owner is cut off just after a migration has failed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		p := newPurse(s)
		p.deploy("broken")
		if reply := s.CallAt(s.Owner, p.request("gold", "ann", call.Order{})); codeOf(reply) != call.FunctionError {
			s.Failf("the migration doesn't fail: %v", reply.Err)
		}
		s.Isolate(s.Owner)
		if reply := s.CallAt(s.Owner, p.request("gold", "ann", call.Order{})); codeOf(reply) == call.FunctionError {
			s.Failf("the side without a majority answers %v", reply.Err)
		}
	}},

	stage.Story{Name: "a player uses the request ID of another's fence", Kind: stage.Strict, Play: func(s *stage.Stage) {
		p := newPurse(s)
		for i, first := range []call.Request{
			p.request("refuse", "bob", call.Order{Nonce: 1, Firm: true}),
			p.request("buy", "bob", call.Order{Nonce: 1, Firm: true, GivenUp: true}),
		} {
			s.CallAt(s.C, first)
			second := p.request("buy", "ann", call.Order{Nonce: 1})
			second.ID = first.ID
			s.CallAt(s.C, second)
			p.mustHold(8 + int64(i))
		}
	}},
)
