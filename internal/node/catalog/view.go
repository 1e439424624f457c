package catalog

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/outbound"
	"tagalong/internal/version"
)

// contents is the methods of a Catalog that change nothing.
type contents interface {
	Member(member.ID) *member.Member
	Members() []member.Member
	Unformed() bool
	Durable() bool
	Version() version.Cluster

	Current(name string) *function.Deployment
	Versions(name string) []function.Deployment
	EarlyVersions(name string) []function.Deployment
	Functions() []function.Deployment
	Bound(*function.Deployment) time.Duration
	Deadline(function string) time.Duration
	Allowance(function string) time.Duration
	Unloadable(module string) bool
	Config() function.Config

	Endpoints() outbound.Table
	EndpointsVersion() uint64

	Barrier() uint64
	MayLackBarrier(above uint64) bool
	ClosureOf(function string) *call.Error
	LastClosure(function string) (closed bool, since int64)
	KeepsCounts() bool
	MayBearUnlisted(state.Group) bool
	MintedBeforeThisRun(state.Group) bool
	MayBeClosed() bool
	Depleted([]state.VoterID) bool
	Horizon() minted.Horizon
	Spent(state.Group) bool
	Thinned([]state.VoterID) bool
	FirstEntry(state.Group) (*directory.Entry, int64, *call.Error)
}

// A View is a lane's access to the Catalog. What would change that is done outside the lane, and so are the callbacks.
type View struct {
	contents
	catalog  *Catalog // or its twin
	original *Catalog
	twin     Catalog
	lane     *turn.Agenda

	longPages longPages
}

// NewView makes a lane's view.
func (k *Catalog) NewView(lane *turn.Agenda) *View {
	return &View{contents: k, catalog: k, original: k, lane: lane}
}

// Detach has the view go by a shallow copy, which looks to a twin of the mesh. All else in it changes only while lanes are parked.
func (v *View) Detach(m *mesh.Mesh) {
	k := &v.twin
	*k = *v.original
	k.Turns, k.Links, k.Health, k.Time, k.Guard, k.twinIn = m.Turns, m.Links, m.Health, m.Time, m.Guard, v
	v.contents, v.catalog = k, k
}

// Attach ends that.
func (v *View) Attach() { v.contents, v.catalog = v.original, v.original }

// change is for the methods that a lane may call on a twin.
func (k *Catalog) change(f func(*Catalog)) {
	if v := k.twinIn; v != nil {
		v.lane.Outside(func() { f(v.original) })
	} else {
		f(k)
	}
}

// Refresh is that of Catalog.
func (v *View) Refresh(done func(*call.Error)) { v.RefreshWithin(call.DefaultTimeout, done) }

// RefreshWithin is that of Catalog.
func (v *View) RefreshWithin(timeout time.Duration, done func(*call.Error)) {
	if tell := done; tell != nil {
		done = func(err *call.Error) {
			v.lane.Stir()
			tell(err)
		}
	}
	v.lane.Outside(func() { v.original.RefreshWithin(timeout, done) })
}

// Loaded reports whether a module can run, and has it loaded if not. The error is that of the last try.
func (v *View) Loaded(module string) (loaded bool, err error) {
	if v.lane.Runner.Loaded(module) {
		return true, nil
	}
	v.lane.Outside(func() { _, _ = v.original.Loaded(module) })
	if l := v.catalog.loads[module]; l != nil {
		err = l.failed
	}
	return false, err
}
