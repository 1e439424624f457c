package placement_test

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

func TestATwinPlansAsItsPlannerDoesWhileMembersChange(t *testing.T) {
	w := newWorld(t, city.Far, 24, placement.Follow)
	p, twin := w.planner(home), new(placement.Twin)
	for range 5 {
		got, want := twin.Detach(p, w).Birth(), p.Birth()
		if twin.Attach(p, w.now); !slices.Equal(got, want) {
			t.Fatalf("the twin chose %v, and the planner %v", got, want)
		}
		gone := w.member(want[1])
		gone.Standing = member.Removed
		p.UpdateMembers([]member.Member{*gone})
	}
}

func TestTwinsSpendOneBudget(t *testing.T) {
	const now = time.Hour
	handoffs := func(twins []placement.Twin) (count int) {
		for p := placement.NewPlanner(placement.Follow, home, nil); !p.Spent(now) && count < 1000; {
			for i := range twins {
				twins[i].Detach(p, nil).CountHandoff(now)
				count++
			}
			for i := range twins {
				twins[i].Attach(p, now)
			}
		}
		return count
	}
	if one, four := handoffs(make([]placement.Twin, 1)), handoffs(make([]placement.Twin, 4)); one == 1000 || four < one || four >= one+4 {
		t.Errorf("one twin made %d handoffs, and four made %d", one, four)
	}
}
