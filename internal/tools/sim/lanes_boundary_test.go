package sim

import (
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

var _ = lanesStories.tell([]story{
	{"a voter crashes just after its ack, and the owner's disk goes back", strict, func(s *stage) {
		copied := s.owner.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		deliver := s.delay(s.a, s.owner, wire.Ack, func() { s.begin(s.owner, s.put()) })
		s.a.crashKeeping(0)
		deliver()
		s.pass(10 * ms)
		s.drop(s.a, anyone, wire.Update, wire.Prepare, wire.Promise)
		s.owner.replaceDisk(copied)
		s.a.start()
		s.owner.start()
		s.pass(200 * ms)
		s.isolate(s.a)
		s.b.campaign(s.g)
		s.pass(500 * ms)
		s.do(s.b, s.dump())
	}, []string{"a lane's unconfirmed writes are merged after the sync has started"}},
}...)

func TestTheWatchOnALaneSeesAHiddenWrite(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		n := s.a.process.node
		shared, stranger := n.WatchLane(nil), member.IDOf("stranger")
		if field := changedBy(func() { n.Links().Strain(stranger) }, true, shared...); field != "" {
			s.failf("a lane's read changes %s", field)
		}
		if changedBy(func() { n.Links().SpokenAt(stranger) }, true, shared...) == "" {
			s.failf("a read that makes a peer's record goes unseen")
		}
	}}.takeAll(t)
}
