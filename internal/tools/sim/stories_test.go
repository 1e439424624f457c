package sim

import (
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// An area is a set of stories, in the files that begin with its name. -run TestStories/AREA plays one.
type area struct {
	name    string
	stories []story
}

var (
	consensusStories = &area{name: "consensus"}
	outagesStories   = &area{name: "outages"}
	disksStories     = &area{name: "disks"}
	movesStories     = &area{name: "moves"}
	copiesStories    = &area{name: "copies"}
	sheetsStories    = &area{name: "sheets"}
	outboxStories    = &area{name: "outbox"}
	backupsStories   = &area{name: "backups"}
	deploysStories   = &area{name: "deploys"}
	timeStories      = &area{name: "time"}
	watchesStories   = &area{name: "watches"}
	stolenStories    = &area{name: "stolen"}
	lanesStories     = &area{name: "lanes"}

	areas = []*area{
		consensusStories, outagesStories, disksStories, movesStories, copiesStories, sheetsStories, outboxStories,
		backupsStories, deploysStories, timeStories, watchesStories, stolenStories, lanesStories,
	}
)

func (a *area) tell(more ...story) int {
	a.stories = append(a.stories, more...)
	return len(a.stories)
}

func allStories() (all []story) {
	for _, a := range areas {
		all = append(all, a.stories...)
	}
	return all
}

func TestStories(t *testing.T) {
	t.Parallel()
	for _, a := range areas {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			for _, s := range a.stories {
				t.Run(s.name, s.takeEach)
			}
		})
	}
}

func (s story) takeEach(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *takes; seed++ {
		told := story{kind: s.kind, play: func(st *stage) {
			st.unmarked = seed%3 == 0 // as over plain HTTP
			s.play(st)
		}}
		if failure := told.take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

var (
	strict  = groupKind{"kv", call.Strict}
	bounded = groupKind{"kv", call.Bounded}
	causal  = groupKind{"kv", call.Causal}
	posting = groupKind{"post", call.Strict}
)

// loseOwner cuts the owner off, and reads from whoever is left.
func loseOwner(s *stage) {
	s.isolate(s.owner)
	s.pass(500 * ms)
	s.do(s.b, s.dump())
}

func copyLargeGroup(s *stage) {
	s.keys, s.valueBytes = 16, 64<<10
	for range s.keys {
		r := s.put()
		r.arg.Value = new(strings.Repeat("x", s.valueBytes))
		s.do(s.owner, r)
	}
	s.mustServeLocally(s.g, s.c)
}

// deposeUnawares has a take over and write, with b's vote, while the owner hears nothing of it.
func deposeUnawares(s *stage) {
	s.drop(anyone, s.owner, wire.Update, wire.Prepare)
	s.drop(s.owner, anyone, wire.Update)
	s.a.campaign(s.g)
	s.pass(50 * ms)
	s.do(s.a, s.put())
}
