package placement_test

import (
	"testing"
	"time"

	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

// spellsBehind counts how often a regional falls behind in ten minutes. It has its own wait only while it has its work.
func spellsBehind(t *testing.T, own, others time.Duration) (spells int) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	p, behind := w.planner(w.planner(home).Regionals()[0]), false
	for w.strain = others; w.now < 10*time.Minute; w.now += 25 * time.Millisecond {
		if behind {
			p.Feel(0, 0, w.now)
		} else {
			p.Feel(own, 0, w.now)
		}
		if p.Behind(w.now) && !behind {
			spells++
		}
		behind = p.Behind(w.now)
	}
	return spells
}

func TestARegionalThatFallsBehindAgainRestsLonger(t *testing.T) {
	if spells := spellsBehind(t, time.Second, 10*time.Millisecond); spells < 5 || spells > 8 {
		t.Errorf("it fell behind %d times", spells)
	}
}

func TestARegionalIsBehindOnlyIfTheOthersAreNot(t *testing.T) {
	for _, c := range []struct{ own, others time.Duration }{{time.Minute, 100 * time.Millisecond}, {60 * time.Millisecond, 0}} {
		if spells := spellsBehind(t, c.own, c.others); spells > 0 {
			t.Errorf("it is behind with a wait of %v, beside %v", c.own, c.others)
		}
	}
}

// Each that rests has no queue, and leaves the others more to do.
func TestUnderHalfOfTheRegionalsRestAtOnce(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	regionals := w.planner(home).Regionals()
	for _, id := range regionals {
		p := w.planner(id)
		p.Feel(time.Second, 0, w.now)
		if p.Behind(w.now) {
			w.full[id] = true
		}
	}
	if resting := len(w.full); resting == 0 || 2*resting > len(regionals) {
		t.Errorf("%d of %d rest", resting, len(regionals))
	}
}
