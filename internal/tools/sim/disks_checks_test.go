package sim

import (
	"encoding/json"
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// The function "purse" has a release for each thing that a deploy can do to a call that is under way.
var purseReleases = map[string]func(methods map[string]method){
	"plain":       func(map[string]method) {},
	"closed":      func(map[string]method) {},
	"without buy": func(methods map[string]method) { delete(methods, "buy") },
	"without jot": func(methods map[string]method) { delete(methods, "jot") },
	"in cents": func(methods map[string]method) {
		methods[function.MigrateMethod] = method{true, func(c *invocation) object {
			c.setCount("gold", 100*c.count("gold"))
			return object{}
		}}
	},
	"mended": func(methods map[string]method) {
		methods[function.MigrateMethod] = method{true, func(*invocation) object { return object{} }}
	},
	"broken": func(methods map[string]method) {
		methods[function.MigrateMethod] = method{true, func(*invocation) object { return nil }}
	},
}

func init() {
	plain := map[string]method{
		"buy":    {true, func(c *invocation) object { return object{"gold": c.add("gold", c.arg.N)} }},
		"jot":    {true, func(*invocation) object { return object{} }},
		"gold":   {false, func(c *invocation) object { return object{"gold": c.count("gold")} }},
		"refuse": {true, func(*invocation) object { return nil }},
	}
	for name, change := range purseReleases {
		methods := maps.Clone(plain)
		change(methods)
		functions["purse "+name] = native{level: call.Strict, methods: methods}
	}
}

// deployAs deploys a native function of the simulator's under a name, with every method open to players or to none.
func (s *stage) deployAs(name, export string, access function.Access) {
	manifest := functions[export].manifest()
	for name, m := range manifest.Methods {
		m.Access = access
		manifest.Methods[name] = m
	}
	err := s.command(s.b, func(at *node.Node, done func(*call.Error)) {
		at.Deploy(name, function.Code{Module: export, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	if err != nil {
		s.failf("the deploy of %s fails: %v", export, err)
	}
	s.pass(time.Second)
}

// purse is a group of 7 gold, at the stage's owner, that the checker doesn't hear of.
type purse struct {
	*stage
	name call.Group
}

func newPurse(s *stage) purse {
	p := purse{s, call.Group{Function: "purse", Name: "ann"}}
	p.deploy("plain")
	s.write(p.name, "buy", argument{N: 7})
	p.moveTo(s.owner)
	return p
}

func (p purse) deploy(release string) { p.deployAs("purse", "purse "+release, function.AnyPlayer) }

func (p purse) moveTo(m *machine) {
	p.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(p.name, m.Name, done) })
}

func (p purse) request(method, player string, order call.Order) call.Request {
	return call.Request{
		Group: p.name, Method: method, Argument: encode(argument{N: 1}), ID: p.timedID(0), Order: order,
		Caller: call.Caller{Kind: call.Player, ID: player},
	}
}

func (p purse) mustHold(gold int64) {
	var result struct{ Gold int64 }
	reply := p.callAt(p.a, p.request("gold", "ann", call.Order{}))
	if json.Unmarshal(reply.Result, &result) != nil || result.Gold != gold {
		p.failf("the purse should hold %d, and gives %s, %v", gold, reply.Result, reply.Err)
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
	{call.Forbidden, func(p purse) { p.deployAs("purse", "purse closed", function.NoPlayers) }},
	{call.FunctionError, func(p purse) { p.deploy("broken") }},
}

var _ = disksStories.tell(
	story{"a migration comes back from a worker after the group has been migrated elsewhere", strict, func(s *stage) {
		p := newPurse(s)
		p.deploy("in cents")
		s.slowCalls, s.slowTime = 1, 40*time.Second
		s.send(s.owner, p.request("gold", "ann", call.Order{}), func(call.Reply) {})
		s.pass(100 * ms)
		s.slowCalls = 0
		resume := s.once(s.owner.pause())
		s.pass(time.Second)
		p.mustHold(700)
		resume()
		p.moveTo(s.owner)
		s.pass(s.slowTime)
		p.mustHold(700)
	}, []string{"a migration runs again"}},

	story{"a write is repeated after a deploy that would refuse it", strict, func(s *stage) {
		p := newPurse(s)
		for _, spoiler := range spoilers {
			buy := p.request("buy", "ann", call.Order{})
			first := s.callAt(s.c, buy)
			spoiler.deploy(p)
			if again := s.callAt(s.d, buy); again.Err != nil || string(again.Result) != string(first.Result) || again.Version != first.Version {
				s.failf("a write got %s, and its repeat %s, %v", first.Result, again.Result, again.Err)
			}
			if fresh := s.callAt(s.d, p.request("buy", "ann", call.Order{})); codeOf(fresh) != spoiler.code || fresh.Err.MaybeApplied {
				s.failf("a new write gets %+v, not %s", fresh.Err, spoiler.code)
			}
			p.undo(spoiler.code)
		}
	}, nil},

	story{"a write is given up after a deploy that would refuse it, and arrives after the rollback", strict, func(s *stage) {
		p := newPurse(s)
		for _, spoiler := range spoilers {
			late := p.request("buy", "ann", call.Order{Nonce: 1})
			spoiler.deploy(p)
			givenUp := late
			givenUp.Order.Firm, givenUp.Order.GivenUp = true, true
			s.callAt(s.c, givenUp)
			p.undo(spoiler.code)
			s.callAt(s.d, late)
			p.mustHold(7)
		}
	}, nil},

	story{"an owner is cut off just after a migration has failed", strict, func(s *stage) {
		p := newPurse(s)
		p.deploy("broken")
		if reply := s.callAt(s.owner, p.request("gold", "ann", call.Order{})); codeOf(reply) != call.FunctionError {
			s.failf("the migration doesn't fail: %v", reply.Err)
		}
		s.isolate(s.owner)
		if reply := s.callAt(s.owner, p.request("gold", "ann", call.Order{})); codeOf(reply) == call.FunctionError {
			s.failf("the side without a majority answers %v", reply.Err)
		}
	}, nil},

	story{"a player uses the request ID of another's fence", strict, func(s *stage) {
		p := newPurse(s)
		for i, first := range []call.Request{
			p.request("refuse", "bob", call.Order{Nonce: 1, Firm: true}),
			p.request("buy", "bob", call.Order{Nonce: 1, Firm: true, GivenUp: true}),
		} {
			s.callAt(s.c, first)
			second := p.request("buy", "ann", call.Order{Nonce: 1})
			second.ID = first.ID
			s.callAt(s.c, second)
			p.mustHold(8 + int64(i))
		}
	}, nil},
)
