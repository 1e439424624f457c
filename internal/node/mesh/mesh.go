// Package mesh joins the three parts that deal with a node's peers: frames, liveness and rollback.
package mesh

import (
	"tagalong/internal/node/frames"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/turn"
)

// Mesh has no state of its own.
type Mesh struct {
	*turn.Turns
	*frames.Links
	*liveness.Detector
	*rollback.Guard
}

// Names from the mesh's parts.
type (
	Sender   = frames.Sender
	Claim    = rollback.Claim
	Diverter = liveness.Diverter
)

// LevelTrace is the log level at which a node records every message.
const LevelTrace = frames.LevelTrace

// New makes the mesh of the named node. The caller sets its Geography and callbacks before the turn ends.
func New(t *turn.Turns, name string) *Mesh {
	links := frames.New(t, name)
	detector := liveness.New(t, links)
	guard := rollback.New(t, links.Self, network{links, detector}, &links.Inbox)
	links.Connect(guard, detector)
	detector.Partner = guard.SharesWith
	return &Mesh{t, links, detector, guard}
}

type network struct {
	*frames.Links
	*liveness.Detector
}

// Handle routes one kind of message to f.
func Handle[M any, P frames.Message[M]](m *Mesh, f func(Sender, P)) { frames.Handle(&m.Inbox, f) }

// HandleInPlace is Handle for an f that doesn't keep the message, though it may keep the slices in it.
func HandleInPlace[M any, P frames.Message[M]](m *Mesh, f func(Sender, P)) {
	frames.HandleInPlace(&m.Inbox, f)
}

// Tick does the parts' timed work, and makes lazy messages due.
func (m *Mesh) Tick() {
	leisureEnds := m.Detector.Tick()
	m.Guard.Tick()
	if leisureEnds {
		m.EndLeisure()
		m.Urge()
	}
}

// Stop ends the run. Done is called once its farewell is durable.
func (m *Mesh) Stop(done func()) {
	m.SayGoodbye()
	m.Close()
	m.Farewell(done)
}
