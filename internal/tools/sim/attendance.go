package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
)

const (
	ClubGrace = 10 * time.Second
	// LeavesWithin allows for a period, a verdict and a takeover.
	LeavesWithin = ClubGrace + 5*time.Second
	joinsWithin  = 4 * time.Second
)

// A club keeps who is in, and a log with the true time of each join and leave. Any run out of turn fails the seed, whether or not it would commit.
func init() {
	turn := func(joins bool) Method {
		return Method{true, func(c *Invocation) Object {
			player := c.CalledBy().ID
			if in := c.Text("in/"+player) != nil; in == joins || c.Caller.Kind != call.Player {
				c.World.Failf("%s runs %s for %v out of turn", c.Group, c.Method, c.Caller)
			}
			if !joins && c.Code.Module == BrokenClub {
				return nil
			}
			c.Emit(function.Effect{Op: map[bool]function.Op{true: function.Put, false: function.Delete}[joins], Key: "in/" + player})
			event, _ := json.Marshal(ClubEvent{player, joins, c.World.Now}) // has nothing that could fail
			c.Put(fmt.Sprintf("log/%06d", c.Add("turns", 1)), string(event))
			return Object{}
		}}
	}
	Functions["club"] = Native{Methods: map[string]Method{
		function.JoinedMethod: turn(true), function.LeftMethod: turn(false),
		"roster": {false, func(c *Invocation) Object {
			return Object{"in": Collect(c, "in/", AsText), "log": Collect(c, "log/", AsText)}
		}},
	}}
}

// A club's modules, besides the usual. One's left fails, and the other keeps no attendance.
const BrokenClub, CarelessClub = "broken club", "careless club"

type ClubEvent struct {
	Player string
	Joins  bool
	At     time.Duration
}

// A Club is one group that keeps attendance, and those who come to it.
type Club struct {
	*World
	*TrackedGroup
	Members []*Member
	out     *Machine
}

// A Member does what a client and its entry's adapter do: it watches, and is on that entry's rolls once it has had a result.
type Member struct {
	club   *Club
	Name   string
	Entry  *Machine        // nil while it is away
	visit  int             // rises whenever that changes
	spells []time.Duration // when it came and went, by turns
}

// OpenClub gives nil if the cluster refuses the function, as it must until it is upgraded.
func (w *World) OpenClub(level call.Level) *Club {
	c := &Club{World: w, TrackedGroup: &TrackedGroup{Group: call.Group{Function: "club", Name: "hall"}, Level: level}}
	if w.mayListMigrations() {
		c.Deploy("club")
		return c
	}
	if w.Command(Pick(w.Rand, w.Machines...), c.deployment("club")) == nil && !w.Within(ProgressWithin, w.mayListMigrations) {
		w.Failf("attendance is deployed before the upgrade has finished")
	}
	return nil
}

func (c *Club) Deploy(module string) { c.Demand("deploy", c.deployment(module)) }

func (c *Club) deployment(module string) func(*node.Node, func(*call.Error)) {
	manifest := c.manifestOf("club")
	manifest.Level, manifest.Methods["roster"] = c.Level, function.Method{Access: function.AnyPlayer}
	if module != CarelessClub {
		manifest.Attendance = function.Attendance{Watch: "roster", Grace: ClubGrace}
	}
	return func(at *node.Node, done func(*call.Error)) {
		at.Deploy("club", function.Code{Module: module, Export: "club"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

func (c *Club) Admit(entry *Machine) *Member {
	m := &Member{club: c, Name: fmt.Sprint("p", len(c.Members))}
	c.Members = append(c.Members, m)
	m.GoTo(entry)
	return m
}

// GoTo changes the member's entry. With none it goes away.
func (m *Member) GoTo(entry *Machine) {
	c := m.club
	if (entry == nil) != (m.Entry == nil) {
		m.spells = append(m.spells, c.Now)
	}
	m.visit++
	if m.Entry = entry; entry == nil {
		c.Tracef(m.Name, "goes away")
		return
	}
	c.Tracef(m.Name, "attends at %s", entry.Name)
	m.watch(m.visit, call.Request{Group: c.Group, Method: "roster", Argument: []byte("{}"), Caller: call.Caller{Kind: call.Player, ID: m.Name}})
}

func (m *Member) watch(visit int, req call.Request) {
	c, p := m.club, m.Entry.Process
	c.Send(m.Entry, req, func(reply call.Reply) {
		switch {
		case m.visit != visit:
		case reply.Err != nil || m.Entry.Process != p: // a restart breaks its connection
			m.visit++
			c.After(100*time.Millisecond, func() {
				if m.visit == visit+1 {
					m.GoTo(m.Entry)
				}
			})
		default:
			if !req.Watch {
				m.report(visit, p)
			}
			req.Watch, req.After, req.Timeout = true, reply.Version, call.WatchWindow+call.DefaultTimeout
			m.watch(visit, req)
		}
	})
}

func (m *Member) report(visit int, p *Process) {
	c, taken := m.club, m.club.Now
	if m.visit != visit || p == nil || !p.alive() {
		return
	}
	p.Post(func() {
		if c.Now-taken < function.RollPeriod {
			p.Node.Attend(c.Group, []string{m.Name})
		}
	})
	c.After(function.RollPeriod, func() { m.report(visit, p) })
}

// Read gives who is in, and the log, by the latest state.
func (c *Club) Read() (in []string, log []ClubEvent, version uint64) {
	var result struct{ In, Log map[string]string }
	c.Await(ProgressWithin, func() string {
		var reply call.Reply
		result.In, result.Log = nil, nil
		info, err := c.Inspect(c.Pick(), c.TrackedGroup)
		if err == nil {
			reply = c.CallAt(c.ByName[info.Owner], call.Request{Group: c.Group, Method: "roster", Argument: []byte("{}"), Resumed: true})
		}
		if version = reply.Version; json.Unmarshal(reply.Result, &result) != nil || version < info.Version {
			return fmt.Sprint("the club can't be read: ", err, reply.Err)
		}
		return ""
	})
	for _, key := range slices.Sorted(maps.Keys(result.Log)) {
		log = append(log, ClubEvent{})
		_ = json.Unmarshal([]byte(result.Log[key]), &log[len(log)-1]) // it has written that itself
	}
	return slices.Sorted(maps.Keys(result.In)), log, version
}

// Avoid keeps the club's readers from a machine, or from none.
func (c *Club) Avoid(m *Machine) { c.out = m }

// Pick gives a machine that is running, and is not the one that is out.
func (c *Club) Pick() *Machine {
	return Pick(c.Rand, slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m.Process == nil || m == c.out })...)
}

// WantAfter leaves the club alone for a time, since a read would wake it. By then those must have been in who are here, and no others.
func (c *Club) WantAfter(d time.Duration) {
	c.Pass(d)
	by := c.Now
	in, log, _ := c.Read()
	var here []string
	for _, m := range c.Members {
		if m.Entry != nil {
			here = append(here, m.Name)
		}
	}
	if slices.Sort(here); !slices.Equal(in, here) || len(log) > 0 && log[len(log)-1].At > by {
		c.Failf("at %v the club should have had %v. It has %v, after %v", by, here, in, log)
	}
}

// Justify demands a cause for each event from a time on: a player has been away for the grace, or has been here. That may have ended a moment before.
func (c *Club) Justify(from time.Duration) {
	const clocksDiffer = 100 * time.Millisecond
	_, log, _ := c.Read()
	for _, e := range slices.DeleteFunc(log, func(e ClubEvent) bool { return e.At < from }) {
		m := c.Members[slices.IndexFunc(c.Members, func(m *Member) bool { return m.Name == e.Player })]
		justified, spells := false, append(slices.Clone(m.spells), c.Now)
		for i, began := range m.spells {
			if here, ended := i%2 == 0, spells[i+1]; here == e.Joins && e.At <= ended+joinsWithin {
				justified = justified || here && e.At >= began || !here && min(e.At, ended+joinsWithin) >= began+ClubGrace-clocksDiffer
			}
		}
		if c.Stats["joins and leaves"]++; !justified {
			c.Failf("nothing justifies %+v: the player came and went at %v", e, m.spells)
		}
	}
}

// Close has everyone leave.
func (c *Club) Close() {
	for _, m := range c.Members {
		m.GoTo(nil)
	}
	c.wantAfterTakeovers(LeavesWithin)
	c.AwaitSleep()
}

// wantAfterTakeovers allows more time if there are some, as when a handoff fails. An absence that was too short to be noted then counts afresh.
func (c *Club) wantAfterTakeovers(d time.Duration) {
	const eachCosts = 4500 * time.Millisecond
	for before := c.round(); d > 0; {
		c.Pass(d)
		now := c.round()
		d, before = time.Duration(now-min(before, now))*eachCosts, now
	}
	c.WantAfter(0)
}

func (c *Club) round() (highest uint64) {
	for _, m := range c.Machines {
		if voter := m.Disk.VoterOf(c.Group); voter != nil && m != c.out {
			highest = max(highest, voter.Header.Position.Ballot.Round)
		}
	}
	return highest
}

// AwaitSleep demands that no node goes on minding the club.
func (c *Club) AwaitSleep() {
	c.Await(RepairWithin, func() string {
		for _, m := range c.Machines {
			if len(m.Disk.KeysUnder(keyspace.Attended.Start())) > 0 {
				return m.Name + " still lists the club"
			}
		}
		return ""
	})
}

// KeepMoving moves the club about until a time.
func (c *Club) KeepMoving(until, gap time.Duration) {
	if to := c.Pick(); c.Now < until {
		to.Operate(func(at *node.Node, done func(*call.Error)) { at.Move(c.Group, to.Name, done) }, func(*call.Error) {})
		c.After(gap, func() { c.KeepMoving(until, gap) })
	}
}

// wander has members come, go and change cell until a time.
func (c *Club) wander(until time.Duration) {
	if c.Now < until {
		Pick(c.Rand, c.Members...).GoTo(Pick(c.Rand, nil, c.Pick(), c.Pick()))
		c.After(c.UpTo(2*time.Second), func() { c.wander(until) })
	}
}

// playAttendance holds a club to its promises: first while anything may happen, then with one node out at a time, and then at rest.
func (w *World) playAttendance() {
	c := w.OpenClub(Pick(w.Rand, call.Strict, call.Bounded, call.Causal))
	if c == nil {
		return
	}
	w.followEnding(c.Group)
	for range 2 + w.Rand.IntN(4) {
		c.Admit(c.Pick())
	}
	c.WantAfter(joinsWithin)
	archive := c.Saved(c.Group)
	c.playAnything(archive)
	if w.Chance(0.5) {
		c.playRestore(archive)
	}
	from := w.Now
	c.playOutages()
	c.Justify(from)

	_, _, before := c.Read()
	for _, m := range c.Members {
		if m.Entry != nil {
			m.GoTo(c.Pick())
		}
	}
	c.Pass(LeavesWithin)
	if _, log, after := c.Read(); after != before {
		w.Failf("the club was written while nobody came or went: %v", log)
	}
	c.KeepMoving(w.Now+LeavesWithin, time.Second)
	c.Close()
}

// playAnything promises only turns, and the right roster in the end.
func (c *Club) playAnything(archive []byte) {
	until := c.Now + 12*time.Second
	c.wander(until)
	c.KeepMoving(until, time.Second+c.UpTo(4*time.Second))
	var undos []func()
	for ; c.Now < until; c.Pass(c.UpTo(3 * time.Second)) {
		switch fault := Pick(c.Rand, "restart", "pause", "stall disk", "mute", "deafen", "partition", "cut links", "hold messages", "step clock", "import", "deploy"); fault {
		case "import":
			c.Pick().Operate(func(at *node.Node, done func(*call.Error)) { at.Import(c.Group, archive, done) }, func(*call.Error) {})
		case "deploy":
			c.Pick().Operate(c.deployment(Pick(c.Rand, "club", "next club", BrokenClub)), func(*call.Error) {})
		default:
			c.Tracef("world", "FAULT %s", fault)
			if undo := Faults[fault](&c.Nemesis, c.Pick()); undo != nil {
				undos = append(undos, undo)
			}
		}
		if len(undos) > 0 && c.Chance(0.5) {
			undos[0]()
			undos = undos[1:]
		}
	}
	for _, undo := range undos {
		undo()
	}
	c.Pass(call.DefaultTimeout) // for the operator's last commands
	c.putClocksRight()
	c.Await(RepairWithin, c.Weakness)
	c.Deploy("club")
	c.wantAfterTakeovers(LeavesWithin + call.WatchWindow)
}

// playRestore takes the club back while members come and go. Nobody may join or leave while it is closed.
func (c *Club) playRestore(archive []byte) {
	until := c.Now + LeavesWithin
	c.wander(c.Now + c.UpTo(LeavesWithin))
	c.KeepMoving(until, time.Second+c.UpTo(4*time.Second))
	closed, reopened := c.restoreOne(c.Group, archive, c.UpTo(LeavesWithin))
	c.Stats["restores of clubs"]++

	c.Pass(max(until-c.Now, 0))
	c.Await(RepairWithin, c.Weakness)
	c.wantAfterTakeovers(LeavesWithin + call.WatchWindow)
	if _, log, _ := c.Read(); slices.ContainsFunc(log, func(e ClubEvent) bool { return e.At > closed && e.At < reopened }) {
		c.Failf("the club was closed from %v to %v, and has the log %v", closed, reopened, log)
	}
}

// playOutages takes out entries and owners. Their members go on at another entry, or vanish with it.
func (c *Club) playOutages() {
	for range 2 {
		out := c.Pick()
		if info, err := c.Inspect(out, c.TrackedGroup); err == nil && c.Chance(0.6) {
			out = c.ByName[info.Owner]
		}
		for _, m := range c.Members {
			m.GoTo(Pick(c.Rand, out, c.Pick()))
		}
		c.WantAfter(joinsWithin)
		fault := Pick(c.Rand, "crash", "pause", "isolate")
		c.Tracef("world", "OUTAGE: %s at %s", fault, out.Name)
		undo := Faults[fault](&c.Nemesis, out)
		c.out = out
		for _, m := range c.Members {
			if m.Entry == out && c.Chance(0.5) {
				m.GoTo(c.Pick())
			} else if m.Entry == out {
				m.GoTo(nil)
			}
		}
		const takenOverWithin = 2 * time.Second
		c.Pass(takenOverWithin)
		c.wantAfterTakeovers(LeavesWithin - takenOverWithin)
		c.out = nil
		undo()
		c.Await(RepairWithin, c.Weakness)
	}
}
