package stage

import (
	"encoding/json"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/sim"
)

func (s *Stage) Set(value string) *sim.Request {
	return &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "put", Arg: sim.Argument{Key: "position", Value: &value, Tag: s.Unique()}}
}

// Ordered makes one attempt with a place in its client's order, and demands that it ends with the code.
func (s *Stage) Ordered(entry *sim.Machine, r *sim.Request, order call.Order, want call.Code) {
	req := call.Request{Group: r.Group, Method: r.Method, Argument: sim.Encode(r.Arg), ID: r.ID, Order: order, Timeout: 3 * time.Second}
	op := &history.Op{Group: r.String(), ID: r.ID, Method: r.Method, Argument: req.Argument, Start: history.Time(s.Now) + 1, Entry: entry.Name}
	reply := sim.Outcome(s.World, func(then func(call.Reply)) { s.Send(entry, req, then) })
	op.End = history.Time(s.Now)
	if op.SetReply(reply); op.Code != want {
		s.Failf("%s %s at %s with %+v ended with %v, not with %q", r.Method, req.Argument, entry.Name, order, reply.Err, want)
	}
	// What a fence answers says nothing of the group as it is now.
	if reply.Saved != 0 || want == call.OutOfTurn {
		s.Records = append(s.Records, history.Record{Op: op})
	}
}

func Moving(g call.Group, to *sim.Machine) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) { at.Move(g, to.Name, done) }
}

// AddReceiver makes a second group, which is owned by c.
func (s *Stage) AddReceiver() *sim.TrackedGroup {
	sender, to := s.G, s.AddGroup("post", call.Strict)
	s.G = to
	s.Write(to.Group, "lease", sim.Argument{Key: "k", Lat: 1})
	s.SettleOn(s.C, s.D, s.ByName["r1"])
	s.G = sender
	return to
}

// Write is a call that the world makes no record of.
func (s *Stage) Write(g call.Group, method string, arg sim.Argument) {
	id := s.TimedID(0)
	s.Await(sim.ProgressWithin, func() string {
		if reply := s.CallAt(s.A, call.Request{Group: g, Method: method, Argument: sim.Encode(arg), ID: id}); reply.Err != nil {
			return reply.Err.Error()
		}
		return ""
	})
}

func (s *Stage) Mail(to *sim.TrackedGroup, arg sim.Argument) {
	arg.Key = to.Name
	s.Write(s.G.Group, "send", arg)
}

func (s *Stage) CountIn(g call.Group, key string) int64 {
	var result struct{ Counts map[string]int64 }
	_ = json.Unmarshal(s.CallAt(s.D, call.Request{Group: g, Method: "audit", Argument: []byte("{}")}).Result, &result)
	return result.Counts[key]
}

func (s *Stage) AwaitGot(to call.Group, want int64, limit time.Duration) {
	s.Await(limit, func() string {
		if got := s.CountIn(to, "got/"+s.G.Name); got != want {
			return to.String() + " has got " + strconv.FormatInt(got, 10) + " messages, not " + strconv.FormatInt(want, 10)
		}
		return ""
	})
	s.Pass(200 * ms) // for the answer
}

func (s *Stage) Review(review service.Review) (reviewed service.Reviewed, err *call.Error) {
	err = s.Command(s.A, func(n *node.Node, done func(*call.Error)) {
		n.Review(s.G.Group, review, func(r service.Reviewed, err *call.Error) {
			reviewed = r
			done(err)
		})
	})
	return reviewed, err
}

// AwaitFailed waits until the nodes report, and the group lists, so many.
func (s *Stage) AwaitFailed(want int) (ids []string) {
	s.Await(sim.ProgressWithin, func() string {
		var reported int64
		for _, m := range s.Machines {
			if m.Process != nil {
				reported += Status(m).Failed
			}
		}
		listed, _ := s.Review(service.Review{})
		if int(reported) != want || len(listed.Failed) != want {
			return strconv.Itoa(int(reported)) + " have failed by the nodes' word, and the group lists " + string(sim.Encode(listed))
		}
		ids = nil
		for _, f := range listed.Failed {
			ids = append(ids, f.ID)
		}
		return ""
	})
	return ids
}

func (s *Stage) Discard(to string, ids []string) {
	discarded, _ := s.Review(service.Review{Action: service.DiscardFailed, IDs: ids})
	s.Post.Discarded = map[[2]string]int64{{s.G.Name, to}: int64(discarded.Count)}
}

func (s *Stage) DeployPost(release int) {
	if err := s.Command(s.B, sim.Deployment("post", release)); err != nil {
		s.Failf("deploy: %v", err)
	}
}

// BackOff lets so long pass that what has failed is next tried in minutes.
func (s *Stage) BackOff() {
	for range 11 {
		s.Sleep(6 * time.Minute)
	}
}

// Crowd gives a group so many counts that it will forget those that it can.
func (s *Stage) Crowd(hub *sim.TrackedGroup) {
	for i := range 70 {
		s.Write(call.Group{Function: "post", Name: "s" + strconv.Itoa(i)}, "send", sim.Argument{Key: hub.Name})
	}
	s.Pass(time.Second)
}

// OutlastCounts lets so long pass that a crowded group has forgotten its idle peers.
func (s *Stage) OutlastCounts() {
	s.Sleep(11 * time.Minute)
	s.Pass(8 * time.Second)
}

func (s *Stage) PeersOf(g *sim.TrackedGroup) (peers int) {
	err := s.Command(s.D, func(n *node.Node, done func(*call.Error)) {
		n.Export(g.Group, func(data []byte, err *call.Error) {
			if archive, unread := state.ParseArchive(data); unread == nil {
				peers = len(archive.Info().Mail)
			}
			done(err)
		})
	})
	if err != nil {
		s.Failf("export: %v", err)
	}
	return peers
}
