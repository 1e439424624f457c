package backups

import (
	"bytes"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/admin"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func mustRecover(s *stage.Stage, g call.Group) {
	if all, err := s.RecoverAt(s.ByName["r1"], service.Recovery{Groups: []call.Group{g}}); err != nil || all[0].Outcome != service.WasRecovered {
		s.Failf("a recovery gives %+v, %v", all, err)
	}
}

func revivedOf(s *stage.Stage, function string) (all []string) {
	for cursor := ""; ; {
		s.Demand("list", func(n *node.Node, done func(*call.Error)) {
			n.List(function, cursor, service.RevivedGroups, func(names []string, next string, err *call.Error) {
				if err == nil {
					all, cursor = append(all, names...), next
				}
				done(err)
			})
		})
		if cursor == "" {
			return all
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a group is recovered without a message, and an import brings back the write that sent it", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		s.Pass(time.Second)
		lift := s.Drop(stage.Anyone, s.B, wire.Update)
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.AwaitFailed(1)
		archive := s.Exported(s.G.Group)
		s.LoseForGood(s.Owner, s.A)
		lift()
		mustRecover(s, s.G.Group)
		s.Demand("import", func(n *node.Node, done func(*call.Error)) { n.Import(s.G.Group, archive, done) })
		s.Discard(to.Name, s.AwaitFailed(1))
	}, Catches: []string{"a group that has gone back knows its archive's messages"}},

	stage.Story{Name: "old folders are put back after a boot, and a group is elected before the time is known", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		g := s.AddCounted(call.Strict)
		s.AddOne(g, s.B)
		archive := s.Exported(g.Group)
		s.LoseAndAccept(s.D, func() {
			s.Sleep(time.Hour)
			s.Demand("import", func(n *node.Node, done func(*call.Error)) { n.Import(g.Group, archive, done) })
			s.AddOne(g, s.B)
			g.Count--
		})
		s.CallAt(s.B, call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`)})
		s.AcceptClocks(s.Machines)
		s.AddOne(g, s.B)
	}, Catches: []string{"a group leaps to the time of its copy"}},

	stage.Story{Name: "a piece of code loses two of its three regionals, and is recovered", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, profile := range sim.SmallCity(city.Near, 1, 5, 0, 1).Nodes[3:] {
			s.AddMachine(profile).Start()
		}
		s.Await(sim.RepairWithin, s.Weakness)
		s.SettleOn(s.Owner, s.A, s.ByName["r1"])
		s.Pass(20 * time.Second) // for the root and the directory to take five voters
		piece, code := stage.Named(admin.BlobFunction, "piece"), []byte("some code")
		s.Demand("put", func(n *node.Node, done func(*call.Error)) { n.PutBlob(piece.Name, code, done) })
		s.Pass(time.Second)
		holders := slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m.Disk.VoterOf(piece) == nil || m.Name == "r1" })
		s.LoseForGood(holders[:2]...)
		all, err := s.RecoverAt(s.ByName["r1"], service.Recovery{All: true})
		s.MustWork(err)
		s.Demand("get", func(n *node.Node, done func(*call.Error)) {
			n.GetBlob(piece.Name, func(data []byte, err *call.Error) {
				if !bytes.Equal(data, code) {
					err = call.Errorf(call.NotFound, "it holds %q after %+v: %v", data, all, err)
				}
				done(err)
			})
		})
	}},

	stage.Story{Name: "one group is revived and recovered, and another only recovered", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Regionals("r1", "r2", "r3")...)
		s.DeployBrief("kv", call.Strict, 24*time.Hour)
		revived, other := &duel{Stage: s, name: stage.Named("brief", "revived"), level: call.Strict}, &duel{Stage: s, name: stage.Named("brief", "other")}
		for _, d := range []*duel{revived, other} {
			s.Expect(s.Owner.Name, stage.FirstAdd(d.name), `{"count":1}`)
		}
		revived.archive = s.Saved(revived.name)
		revived.erase()
		revived.restore()
		revived.moveTo(s.Owner, s.A, s.B)
		other.moveTo(s.Owner, s.A, s.B)
		s.LoseForGood(s.Owner, s.A)
		mustRecover(s, revived.name)
		mustRecover(s, other.name)
		if listed := revivedOf(s, "brief"); !slices.Equal(listed, []string{"revived"}) {
			s.Failf("a restore would end %q again", listed)
		}
	}, Catches: []string{"a recovered group counts as revived"}},
)
