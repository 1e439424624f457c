package guesttest

import "encoding/json"

// SetConfig gives a name some JSON for all later calls, as `tagalong config set` does. The empty text removes it.
func (w *World) SetConfig(name, value string) {
	w.t.Helper()
	if delete(w.config, name); value == "" {
		return
	}
	if !json.Valid([]byte(value)) {
		w.t.Fatalf("the config %q must be JSON, not %q", name, value)
	}
	w.config[name] = value
}

func (h *host) Config(name string) ([]byte, bool) {
	if value, ok := h.world.config[name]; ok {
		return []byte(value), true
	}
	return nil, false
}
