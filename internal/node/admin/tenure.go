package admin

import (
	"fmt"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A retired edge may go on as an owner until its tenure ends (catalog/tenure.go), and any regional that hasn't heard of the retirement renews that.
// So the wait begins once all regionals have heard. One that is silent or was given up may be beyond the same cut, and only the operator can tell.

// givenUpFor is how long a cut-off regional matters: with no root for a day, it takes no player's call.
const givenUpFor = 24 * time.Hour

// A tenureEnd is when a node's disks below an incarnation have stopped serving, as far as this run knows.
type tenureEnd struct {
	below uint32
	at    time.Duration
}

// endTenures begins the wait for each disk that has been retired, unless it has begun. It gives the regionals that keep it from that.
func (s *Service) endTenures(force bool, done func(silent []string)) {
	var retired []member.Member
	for _, m := range s.catalog.Members() {
		if m.Incarnation > max(s.tenureEnds[m.ID].below, 1) {
			retired = append(retired, m)
		}
	}
	if len(retired) == 0 {
		done(nil)
		return
	}
	s.catalog.CallRegionals(func(silent []string) {
		if len(silent) > 0 && !force && !mutant.On("a recovery does without a silent regional") {
			done(silent)
			return
		}
		for _, m := range retired {
			if m.Incarnation > s.tenureEnds[m.ID].below {
				s.tenureEnds[m.ID] = tenureEnd{m.Incarnation, s.mesh.Now() + mutant.Zero("a recovery follows a removal at once", catalog.TenureOver)}
			}
		}
		done(nil)
	})
}

// tenureLeft says how long some voters' retired disks may go on serving, or else why nobody can tell.
func (s *Service) tenureLeft(voters []state.VoterID, r *recovery) (left time.Duration, unknown string) {
	const unless = "If it is running behind a cut, so may the nodes that were given up, and the group would have two owners. Make sure that they are all off, and give --force"
	for _, voter := range voters {
		if !s.lanes.Retired(voter) || r.group.System() { // a blob reads the same from any owner
			continue
		}
		if name := s.latelyGivenUp(); name != "" && !r.wanted.Force && !mutant.On("a recovery takes a given-up regional for dead") {
			return 0, fmt.Sprintf("the regional %s was given up in the last day. %s", name, unless)
		}
		switch end := s.tenureEnds[voter.Node]; {
		case voter.Incarnation < end.below:
			left = max(left, end.at-s.mesh.Now())
		case len(r.silentRegionals) > 0:
			return 0, fmt.Sprintf("the regional %s gave no answer: bring it back. %s", r.silentRegionals[0], unless)
		default: // it has been retired just now
			left = max(left, time.Second)
		}
	}
	return left, ""
}

// latelyGivenUp names such a regional, if there is one.
func (s *Service) latelyGivenUp() string {
	for _, m := range s.catalog.Members() {
		if m.GivenUpAt != 0 && s.mesh.Time.Now().Sub(time.UnixMilli(m.GivenUpAt)) < givenUpFor {
			return m.Name
		}
	}
	return ""
}
