package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Each call replaces a group's worth of long keys that have lifetimes, and has a large result.
func init() {
	functions["churn"] = native{call.Strict, "", map[string]method{"replace": {true, func(c *invocation) object {
		key := func(round, i int64) string {
			return strconv.FormatInt(round*100+i, 10) + strings.Repeat("k", 1_000_000)
		}
		for i := range int64(8) {
			c.emit(function.Effect{Op: function.Delete, Key: key(c.arg.N-1, i)})
			c.emit(function.Effect{Op: function.Put, Key: key(c.arg.N, i), At: c.now() + 100*time.Hour.Milliseconds()})
		}
		return object{"padding": strings.Repeat("x", 6_000_000)}
	}}}}
}

func TestAFedWriteThatFitsNoFrameCommits(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.fed = true
		s.demand("deploy", s.deployment("churn", 0))
		s.write(named("churn", "g"), "replace", argument{N: 1})
		s.write(named("churn", "g"), "replace", argument{N: 2})
	})
}

func TestAVoterThatIsBeingCopiedCountsAsMissing(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.b.crashKeeping(len(s.b.disk.turnEnds))
		for range 8 {
			s.do(s.owner, s.putLarge())
		}
		s.owner.crashKeeping(len(s.owner.disk.turnEnds)) // so that no history has those
		s.a.crashKeeping(len(s.a.disk.turnEnds))
		s.heal()
		s.begin(s.owner, s.put())
		copying := func(m *machine) bool { return m.status().Counters.BytesCopied > 1<<20 }
		if !s.within(progressWithin, func() bool { return copying(s.owner) || copying(s.a) }) {
			s.failf("no snapshot begins")
		}
		if s.owner.status().UnderStrength+s.a.status().UnderStrength == 0 {
			s.failf("no group is under strength")
		}
	})
}
