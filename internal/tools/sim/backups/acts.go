package backups

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A courier sends messages, while an operator takes it back in one way after another.
type courier struct {
	duel
	receiver       call.Group
	archives       [][]byte // from all of its histories
	epoch, version uint64   // the highest that any answer has had
	lossAccepted   bool
}

func (c *courier) call(g call.Group, method string, arg sim.Argument) (reply call.Reply) {
	req := call.Request{Group: g, Method: method, Argument: sim.Encode(arg), ID: strconv.Itoa(c.Unique())}
	c.Await(sim.ProgressWithin, func() string {
		if reply = c.CallAt(c.B, req); reply.Err != nil {
			return fmt.Sprintf("%s of %s gets %v", method, g, reply.Err)
		}
		return ""
	})
	return reply
}

// send leaves a message that has run, or one that waits for good, and saves the group.
func (c *courier) send(waits bool) {
	method := "take"
	if waits {
		method = "missing"
	}
	reply := c.call(c.name, "send", sim.Argument{Key: c.receiver.Name, Item: method, N: int64(c.Unique())})
	if reply.Epoch < c.epoch || reply.Version <= c.version {
		c.Failf("%s has fallen from epoch %d and version %d to %d and %d", c.name, c.epoch, c.version, reply.Epoch, reply.Version)
	}
	c.epoch, c.version = reply.Epoch, reply.Version
	c.audit()
	c.archives = append(c.archives, c.Exported(c.name))
}

func (c *courier) sendSome() {
	for range 1 + c.Rand.IntN(2) {
		c.send(c.Chance(0.6))
	}
}

// audit demands that each message whose write stands has run once, or is listed.
func (c *courier) audit() {
	c.Await(time.Minute, func() string {
		var sent, ran struct{ Counts map[string]int }
		_ = json.Unmarshal(c.call(c.name, "list", sim.Argument{}).Result, &sent)
		_ = json.Unmarshal(c.call(c.receiver, "list", sim.Argument{}).Result, &ran)
		listed := map[string]bool{}
		for _, f := range c.review(service.Review{}).Failed {
			var arg sim.Argument
			_ = json.Unmarshal([]byte(f.Argument), &arg)
			listed[fmt.Sprint(arg.N)] = true
		}
		for n := range sent.Counts {
			if ran.Counts[n] > 1 || ran.Counts[n] == 0 && !listed[n] {
				return "a message has run twice, or has neither run nor been listed"
			}
		}
		return ""
	})
}

func (c *courier) review(review service.Review) (reviewed service.Reviewed) {
	c.order("review", func(n *node.Node, done func(*call.Error)) {
		n.Review(c.name, review, func(r service.Reviewed, err *call.Error) {
			reviewed = r
			done(err)
		})
	})
	return reviewed
}

func (c *courier) importAny() {
	archive := sim.Pick(c.Rand, c.archives...)
	c.order("import", func(n *node.Node, done func(*call.Error)) { n.Import(c.name, archive, done) })
}

func (c *courier) loseAndRecover() {
	c.moveTo(c.Owner, c.A, c.B)
	lift := c.Drop(c.Owner, c.B, wire.Update)
	c.sendSome()
	c.LoseForGood(c.Owner, c.A)
	lift()
	mustRecover(c.Stage, c.name)
}

// acceptLoss puts back folders that are an hour old. The receiver goes back too, so it takes no message meanwhile.
func (c *courier) acceptLoss() {
	if c.lossAccepted {
		return
	}
	c.lossAccepted, c.KeepsMemory = true, false
	c.LoseAndAccept(c.D, func() {
		c.Sleep(time.Hour)
		c.importAny()
		c.send(true)
	})
	c.CallAt(c.B, call.Request{Group: c.name, Method: "list", Argument: sim.Encode(sim.Argument{})})
	c.AcceptClocks(c.Machines)
}

var _ = Stories.Tell(stage.Story{Name: "a sender is recovered, imported and put back, in any order", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.SettleOn(s.Regionals("r1", "r2", "r3")...)
	s.Demand("deploy", sim.Deployment("parcels", 0))
	c := &courier{duel: duel{Stage: s, name: stage.Named("parcels", "sender")}, receiver: stage.Named("parcels", "receiver")}
	c.call(c.receiver, "take", sim.Argument{})
	(&duel{Stage: s, name: c.receiver}).moveTo(s.Regionals("r1", "r2", "r3")...)
	c.sendSome()
	for range 3 {
		sim.Pick(s.Rand, c.loseAndRecover, c.loseAndRecover, c.acceptLoss, c.importAny)()
		c.audit()
		c.sendSome()
		c.importAny()
		c.audit()
	}
	var ids []string
	for _, f := range c.review(service.Review{}).Failed {
		ids = append(ids, f.ID)
	}
	c.review(service.Review{Action: service.DiscardFailed, IDs: ids})
}})
