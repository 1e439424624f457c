package schema

import (
	"time"

	"tagalong/internal/function"
)

// A ConfigChange is made whole or not at all. Its names are unset first.
type ConfigChange struct {
	Set   []NamedValue `json:"set,omitempty"`
	Unset []string     `json:"unset,omitempty"`
}

// A NamedValue is one that a name is to get.
type NamedValue struct {
	Name string `json:"name"`
	function.ConfigValue
}

// Config is all that is set.
type Config struct {
	Time   time.Time       `json:"time"` // the cluster's
	Config function.Config `json:"config"`
	// Unaware, in the answer to a change, names the nodes that may not have heard of it.
	Unaware []string `json:"unaware,omitempty"`
}

// A Closure keeps all players out, but for a few.
type Closure struct {
	Message string   `json:"message,omitempty"` // that they are shown
	Except  []string `json:"except,omitempty"`
}

// A Ban keeps one player out, for good unless it has an end.
type Ban struct {
	Player string    `json:"player"`
	Until  time.Time `json:"until,omitzero"`
	Reason string    `json:"reason,omitempty"` // that she is shown
}

// Lockouts say which players are kept out.
type Lockouts struct {
	Closure *Closure `json:"closure,omitempty"`
	Bans    []Ban    `json:"bans"`
	Unaware []string `json:"unaware,omitempty"` // as in Config
}

// A LockoutChange leaves what it doesn't name.
type LockoutChange struct {
	Close *Closure `json:"close,omitempty"`
	Open  bool     `json:"open,omitempty"`
	Ban   []Ban    `json:"ban,omitempty"`
	Unban []string `json:"unban,omitempty"`
}
