package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
)

// SlowRadio leaves a call so little time that every causal site is far, but for its owner's own.
func (w *World) SlowRadio() {
	w.Demand("setting the conditions", func(at *node.Node, done func(*call.Error)) {
		at.SetSetting(service.ConditionsSetting, []byte(`{"radio_ms": 29, "outage_share": 0.02}`), done)
	})
}
