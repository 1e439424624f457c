package paxos

import (
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

// A candidate that gave up would stand again at once, for as long as the voter that is ahead is slower than the rest.
func TestACandidateThatMeetsFloorsAwaitsTheVoterThatIsAhead(t *testing.T) {
	var config state.Config
	for node := range member.ID(5) {
		config.Voters = append(config.Voters, state.VoterID{Node: node + 1})
	}
	for _, c := range []struct {
		name    string
		answers map[member.ID]Verdict
		down    member.ID
		want    Outcome
	}{
		{"it has yet to answer", map[member.ID]Verdict{2: Unsure, 3: Unsure, 4: Unsure}, 0, Undecided},
		{"it is down", map[member.ID]Verdict{2: Unsure, 3: Unsure, 4: Unsure}, 5, Lost},
		{"it has answered", map[member.ID]Verdict{2: Unsure, 3: Unsure, 5: Mismatch}, 0, Lost},
		{"there are no floors", map[member.ID]Verdict{2: Outranked, 3: Outranked, 4: Outranked}, 0, Lost},
	} {
		candidate := Candidate{ID: config.Voters[0]}
		got := candidate.Tally(&config, func(voter state.VoterID) (Promise, bool) {
			verdict, answered := c.answers[voter.Node]
			return Promise{Verdict: verdict}, answered
		}, func(voter state.VoterID) bool { return voter.Node != c.down })
		if got != c.want {
			t.Errorf("%s: got outcome %d, want %d", c.name, got, c.want)
		}
	}
}
