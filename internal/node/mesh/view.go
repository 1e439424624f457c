package mesh

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/shared"
)

// NewView makes a lane's view.
func (m *Mesh) NewView() shared.View {
	agenda := m.NewAgenda()
	v := shared.View{Agenda: agenda, Self: m.Self, Links: m.Links.NewPort(agenda), Health: m.Health.NewView(), Time: m.Time.NewView(), Guard: m.Guard.NewView(agenda)}
	v.Links.Admit = v.Guard.Admits
	return v
}

// Merge takes the lanes' output, in their order. The guard's comes first, since a frame may leave with any of the rest.
func (m *Mesh) Merge(views ...*shared.View) {
	if !mutant.On("a lane's unconfirmed writes are merged after the sync has started") {
		m.mergeGuards(views)
	}
	for _, v := range views {
		m.Health.Merge(v.Health)
		m.Time.Merge(v.Time)
		m.Links.Merge(v.Links)
		m.Turns.Merge(v.Agenda)
	}
}

func (m *Mesh) mergeGuards(views []*shared.View) {
	for _, v := range views {
		m.Guard.Merge(v.Guard)
	}
	for _, v := range views {
		m.Guard.Conclude(v.Guard)
	}
}

// EndTurn starts the turn's sync, if one is due. The lanes' output must have been merged, since their writes rely on that.
func (m *Mesh) EndTurn(views ...*shared.View) {
	m.Guard.Save()
	m.Sync()
	if mutant.On("a lane's unconfirmed writes are merged after the sync has started") {
		m.mergeGuards(views)
	}
}
