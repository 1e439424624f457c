package mesh

import (
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/shared"
)

// A Twin is a shallow copy of a Mesh, made as a lane is detached. The lane reads it, while the hub goes on changing the original.
// What the two still share changes only while lanes are parked. It belongs to one lane, so no thread waits for another, and nothing is allocated.
type Twin struct {
	Mesh
	links  frames.Links
	health liveness.Detector
	time   clustertime.Keeper
	guard  rollback.Guard
	net    Network
}

// Network is that of the twin.
func (m *Twin) Network() *Network { return &m.net }

// Detach has a lane's view go by a twin, which it brings up to date. The geography must be the lane's own.
func (m *Mesh) Detach(v *shared.View, to *Twin, geography liveness.Geography) {
	t := m.Turns.Detach(v.Agenda)
	to.Mesh, to.net = Mesh{t, m.Self, &to.links, &to.health, &to.time, &to.guard}, Network{&to.links, &to.health}
	m.Links.UpdateTwin(to.Links, t)
	m.Health.UpdateTwin(to.Health, t, to.Links, to.Time, geography)
	m.Time.UpdateTwin(to.Time, t, to.Links, to.Health, geography)
	m.Guard.UpdateTwin(to.Guard, t, &to.net)
	to.show(v)
}

// Attach ends that. The lane's writes may be synced from now on, so the guard at once takes on what they rely on.
func (m *Mesh) Attach(v *shared.View) {
	m.Turns.Attach(v.Agenda)
	m.show(v)
	m.Guard.Merge(v.Guard)
}

func (m *Mesh) show(v *shared.View) {
	v.Links.Read(m.Links)
	v.Health.Read(m.Health)
	v.Time.Read(m.Time)
	v.Guard.Read(m.Guard)
}
