package sim

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

// playTakes is for a story that is too dear to be played as often as the others.
func playTakes(t *testing.T, count uint64, tale story) {
	t.Parallel()
	for seed := uint64(1); seed <= count; seed++ {
		if failure := tale.take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func TestMessagesToAGroupThatIsOutHoldUpNoOthers(t *testing.T) {
	playTakes(t, 1, story{kind: posting, play: func(s *stage) {
		sound, out := s.addReceiver(), call.Group{Function: "post", Name: "out"}
		s.write(out, "disarm", argument{Key: "none"})
		s.await(progressWithin, func() string {
			s.voter(&group{Group: out}, s.c, s.d, s.b)
			s.pass(300 * ms)
			if info, _ := s.inspect(s.c, &group{Group: out}); info.Owner != s.c.Name || len(info.Replicas) != 3 || info.Replicas[1] != s.d.Name {
				return "the receiver doesn't move"
			}
			return ""
		})
		s.demand("move", moving(sound.Group, s.a))
		s.isolate(s.c, s.d)
		s.pass(2 * time.Second)
		for i := range 2000 {
			sender := call.Group{Function: "post", Name: "s" + strconv.Itoa(i)}
			s.send(s.owner, call.Request{Group: sender, Method: "send", Argument: encode(argument{Key: out.Name}), ID: s.timedID(0)}, func(call.Reply) {})
			s.pass(ms)
		}
		s.pass(2 * time.Second)
		for n := range int64(5) {
			s.mail(sound, argument{})
			s.pass(300 * ms)
			if got := s.countAt(s.a, sound.Group, "got/"+s.g.Name); got != n+1 {
				s.failf("a sound group has got %d of %d messages", got, n+1)
			}
		}
	}})
}

var _ = outboxStories.tell(story{"a watch is held by an owner that only its entry can reach", strict, func(s *stage) {
	watch := invoking(s.g.Group, "dump", `{}`, "")
	watch.After = s.callAt(s.c, watch).Version
	watch.Watch, watch.Timeout = true, call.WatchWindow+5*time.Second
	shown := false
	s.send(s.c, watch, func(reply call.Reply) { shown = reply.Version > watch.After })
	s.pass(time.Second)
	cutOff := pick(s.rand, []*machine{s.a, s.b}, []*machine{s.b})
	for _, m := range cutOff {
		s.drop(s.owner, m)
		s.drop(m, s.owner)
	}
	s.b.campaign(s.g)
	s.stranger().must(s.put(), s.b, failOverWithin)
	if !s.within(3*time.Second, func() bool { return shown }) {
		s.failf("the watch doesn't show a write of the next owner")
	}
}, nil})

func moving(g call.Group, to *machine) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) { at.Move(g, to.Name, done) }
}

func (s *stage) countAt(entry *machine, g call.Group, key string) int64 {
	var result struct{ Counts map[string]int64 }
	_ = json.Unmarshal(s.callAt(entry, call.Request{Group: g, Method: "audit", Argument: []byte("{}")}).Result, &result)
	return result.Counts[key]
}
