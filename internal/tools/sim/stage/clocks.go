package stage

import (
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
)

// DemandLag holds some nodes to a time that is not ahead, and that they know to be behind the clocks by as much as it is.
func (s *Stage) DemandLag(machines []*sim.Machine) {
	for _, m := range machines {
		if m.Process == nil {
			continue
		}
		if lag := sim.Ask(m.Process, (*node.Node).Lag); !sim.Ask(m.Process, (*node.Node).SureOfTime) || m.TimeAhead() > time.Second || (m.TimeAhead()+lag).Abs() > sim.TimesAgreeWithin {
			s.Failf("%s goes by a time that is %v ahead, and says that it lags by %v, or doubts it: %q", m.Name, m.TimeAhead(), lag, Status(m).TimeDoubt)
		}
	}
}

// Auction is a group at the stage's owner, that the checker doesn't hear of.
type Auction struct {
	*Stage
	Name call.Group
}

type AuctionState struct {
	Open       bool
	Now, Ticks int64
}

func NewAuction(s *Stage) Auction { return NewAuctionAt(s, call.Strict) }

func NewAuctionAt(s *Stage, level call.Level) Auction {
	a := Auction{s, call.Group{Function: "auction", Name: "lamp"}}
	s.DeployAs("auction", "auction", function.AnyPlayer)
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(a.Name, level, done) })
	s.Write(a.Name, "stop", sim.Argument{Key: "none"})
	s.Demand("move", Moving(a.Name, s.Owner))
	s.Pass(time.Second)
	return a
}

func (a Auction) Begin(entry *sim.Machine, method, id string, arg sim.Argument, done func(AuctionState)) {
	a.Send(entry, call.Request{Group: a.Name, Method: method, Argument: sim.Encode(arg), ID: id, Timeout: 20 * time.Second}, func(reply call.Reply) {
		var result AuctionState
		if json.Unmarshal(reply.Result, &result) != nil {
			a.Failf("%s fails: %v", method, reply.Err)
		}
		done(result)
	})
}

func (a Auction) Call(entry *sim.Machine, method string, arg sim.Argument) AuctionState {
	return sim.Outcome(a.World, func(done func(AuctionState)) { a.Begin(entry, method, "call "+strconv.Itoa(a.Unique()), arg, done) })
}

// Jump sets every clock, and has the operator accept that.
func (s *Stage) Jump(skew time.Duration) {
	sim.SetClocks(s.Machines, skew)
	s.AcceptClocks(s.Machines)
}

// Try makes one attempt, which may be refused. Sent is as in a request.
func (a Auction) Try(entry *sim.Machine, method string, arg sim.Argument, sent time.Time) (state AuctionState, err *call.Error) {
	reply := a.CallAt(entry, call.Request{Group: a.Name, Method: method, Argument: sim.Encode(arg), ID: "try " + strconv.Itoa(a.Unique()), Timeout: time.Second, Sent: sent})
	if reply.Err == nil && json.Unmarshal(reply.Result, &state) != nil {
		a.Failf("%s gives %s", method, reply.Result)
	}
	return state, reply.Err
}

// AwaitsOperator demands that the refusal and every node's status name the command, and that other calls go on.
func (a Auction) AwaitsOperator() {
	const command = "tagalong time accept"
	a.Pass(5 * time.Second)
	if _, err := a.Try(a.A, "now", sim.Argument{}, time.Time{}); err == nil || err.Code != call.NoQuorum || err.MaybeApplied || !strings.Contains(err.Detail, command) {
		a.Failf("a call that needs the time gets %v", err)
	}
	for _, m := range a.Machines {
		if doubt := Status(m).TimeDoubt; !strings.Contains(doubt, command) {
			a.Failf("the status of %s says %q", m.Name, doubt)
		}
	}
	a.Stranger().Must(a.Put(), a.C, sim.ProgressWithin)
}

var TenMinutes = sim.Argument{Key: "alarm", Lat: (10 * time.Minute).Milliseconds()}

// OpenAuction has a key that ends in ten minutes, and a timer that rings then.
func (s *Stage) OpenAuction() Auction {
	a := NewAuction(s)
	a.Call(s.Owner, "repeat", TenMinutes)
	s.Demand("move", Moving(a.Name, sim.Pick(s.Rand, s.Owner, s.ByName["r1"], s.B)))
	a.Call(s.Owner, "start", TenMinutes)
	return a
}

// EndedEarly says what a call would find wrong with an auction that has minutes to go.
func (a Auction) EndedEarly() error {
	if !a.Call(a.A, "look", sim.Argument{}).Open {
		return errors.New("a key that was saved for minutes is absent after seconds")
	}
	if a.Call(a.A, "ticks", sim.Argument{Key: "alarm"}).Ticks > 0 {
		return errors.New("a timer that was set for ten minutes has rung after seconds")
	}
	return nil
}

// LastsItsTime demands that the auction goes on until its true end, and no longer.
func (a Auction) LastsItsTime() {
	for range 2 {
		if err := a.EndedEarly(); err != nil {
			a.Failf("%v", err)
		}
		a.Pass(3 * time.Second)
	}
	a.Sleep(10 * time.Minute)
	a.Await(sim.ProgressWithin, func() string {
		if a.Call(a.A, "look", sim.Argument{}).Open || a.Call(a.A, "ticks", sim.Argument{Key: "alarm"}).Ticks != 1 {
			return "the auction outlasts its true end"
		}
		return ""
	})
}

func (s *Stage) Regionals(names ...string) (machines []*sim.Machine) {
	for _, name := range names {
		machines = append(machines, s.ByName[name])
	}
	return machines
}

// WithFourRegionals adds one, and splits them in two.
func (s *Stage) WithFourRegionals() (half, others []*sim.Machine) {
	s.AddMachine(sim.SmallCity(city.Near, 1, 4, 0, 1).Nodes[3]).Start()
	s.Await(sim.ProgressWithin, s.Weakness)
	s.Pass(10 * time.Second)
	all := s.AllOf(member.Regional)
	s.Rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:2], all[2:]
}

// DemandTime holds some running nodes to a time that is so far beyond the true one.
func (s *Stage) DemandTime(machines []*sim.Machine, ahead time.Duration) {
	for _, m := range machines {
		if m.Process != nil && (m.TimeAhead()-ahead).Abs() > time.Second {
			s.Failf("%s goes by a time that is %v ahead, and not %v", m.Name, m.TimeAhead(), ahead)
		}
	}
}

// KeepTrueTime demands that some nodes aren't misled even for a moment.
func (s *Stage) KeepTrueTime(machines []*sim.Machine, span time.Duration) {
	for range span / (10 * ms) {
		s.Pass(10 * ms)
		s.DemandTime(machines, 0)
	}
}

// Leap has a machine's firmware tell it that it has slept.
func Leap(m *sim.Machine, by time.Duration) {
	m.Process.BootedAt += by
	m.Skew += by
}

// FreezeTogether has a hypervisor stop some machines for half a minute, with all their clocks.
func (s *Stage) FreezeTogether(frozen []*sim.Machine) {
	const missed = 30 * time.Second
	for _, m := range frozen {
		resume := m.Pause()
		s.After(missed, func() {
			m.Process.BootedAt -= missed
			m.Skew -= missed
			resume()
		})
	}
	s.Pass(missed + ms)
}
