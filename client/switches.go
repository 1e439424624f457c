package client

import (
	"context"
	"net/http"

	"tagalong/internal/api/schema"
	"tagalong/internal/function"
)

// The switches of a live game. docs/guide/live.md describes them.
type (
	GameConfig    = schema.Config
	ConfigChange  = schema.ConfigChange
	NamedValue    = schema.NamedValue
	ConfigValue   = function.ConfigValue
	Lockouts      = schema.Lockouts
	LockoutChange = schema.LockoutChange
	Closure       = schema.Closure
	Ban           = schema.Ban
)

// GameConfig gives what functions read as their config.
func (a *Admin) GameConfig(ctx context.Context) (GameConfig, error) {
	return exchange[GameConfig](ctx, a.web, http.MethodGet, a.url+"/v1/config", nil)
}

// ChangeGameConfig returns once every node in reach has the change.
func (a *Admin) ChangeGameConfig(ctx context.Context, change ConfigChange) (GameConfig, error) {
	return exchange[GameConfig](ctx, a.web, http.MethodPatch, a.url+"/v1/config", change)
}

// Lockouts says whether the game is closed, and who is banned.
func (a *Admin) Lockouts(ctx context.Context) (Lockouts, error) {
	return exchange[Lockouts](ctx, a.web, http.MethodGet, a.url+"/v1/players/lockouts", nil)
}

// ChangeLockouts returns once every node in reach has the change.
func (a *Admin) ChangeLockouts(ctx context.Context, change LockoutChange) (Lockouts, error) {
	return exchange[Lockouts](ctx, a.web, http.MethodPatch, a.url+"/v1/players/lockouts", change)
}
