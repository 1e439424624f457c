package clustertime

import (
	"time"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
)

// opinions are the methods of a Keeper that change nothing.
type opinions interface {
	Generation() uint64
	Lag() time.Duration
	ClocksLead() time.Duration
	Known() bool
	Doubt() Doubt
	DoubtAlone() Doubt
	Awaited() bool
}

// A View is a lane's access to the Keeper. The questions that the lane wants asked wait here until it is merged.
type View struct {
	opinions
	keeper  *Keeper
	pauses  pauses
	reached highWater

	wantsPoll, urgesPoll bool
	wantsCorroborators   bool
	wantsNearest         bool
	outvotedCaller       bool
}

// NewView makes a lane's view.
func (k *Keeper) NewView() *View {
	v := &View{opinions: k, keeper: k}
	v.watchClocks()
	return v
}

// Read has the view go by the Keeper, or by a twin of it.
func (v *View) Read(k *Keeper) { v.opinions, v.keeper = k, k }

// UpdateTwin makes a shallow copy for a detached lane, which is given the other parts' twins.
func (k *Keeper) UpdateTwin(to *Keeper, t *turn.Turns, links *frames.Links, peers Peers, geography Geography) {
	*to = *k
	to.turns, to.links, to.Peers, to.Geography = t, links, peers, geography
}

// Merge asks what a lane wants to know.
func (k *Keeper) Merge(v *View) {
	if v.outvotedCaller {
		v.outvotedCaller, k.corroboration.outvotedAt = false, k.turns.Now()
	}
	if v.wantsNearest {
		v.wantsNearest = false
		k.askNearest()
	}
	if v.wantsCorroborators {
		v.wantsCorroborators = false
		k.askCorroborators()
	}
	k.polls.wanted, k.polls.urgent = k.polls.wanted || v.wantsPoll, k.polls.urgent || v.urgesPoll
	v.wantsPoll, v.urgesPoll = false, false
}

// Latest is Now without its lag, which no earlier run of the cluster has passed.
func (v *View) Latest() time.Time { return v.Now().Add(v.Lag()) }

// Now is the cluster's time, as this node knows it.
func (v *View) Now() time.Time {
	k := v.keeper
	return k.raise(&v.reached, k.notBelow(k.reached, k.corrected(k.turns.Clock.Wall())))
}
