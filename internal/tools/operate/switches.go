package operate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/function"
)

// switches are what a backup keeps of a live game's. Whether the game is closed is not among them.
type switches struct {
	Config function.Config `json:"config,omitempty"`
	Bans   []client.Ban    `json:"bans,omitempty"`
}

// readSwitches also gives the cluster's time. A node of the release before has none of those.
func (c *Cluster) readSwitches(ctx context.Context) (switches, time.Time, error) {
	config, err := Get(ctx, c, func(a *client.Admin) (client.GameConfig, error) { return a.GameConfig(ctx) })
	var lockouts client.Lockouts
	if err == nil {
		lockouts, err = Get(ctx, c, func(a *client.Admin) (client.Lockouts, error) { return a.Lockouts(ctx) })
	}
	if client.CodeOf(err) == client.NotFound {
		err = nil
	}
	return switches{config.Config, lockouts.Bans}, config.Time, err
}

// restoreSwitches gives the backup's to a new cluster, where it has none of its own. One that is in use may have withdrawn them since.
func (r *restore) restoreSwitches(ctx context.Context) error {
	saved := r.backup.switches
	if len(saved.Config)+len(saved.Bans) == 0 || r.Overwrite && len(r.held) > 0 {
		return nil
	}
	for tries := 1; ; tries++ {
		// A value or a ban that ends on its way is refused.
		if err := r.setSwitches(ctx, saved); client.CodeOf(err) != client.BadRequest || tries == 5 {
			return err
		}
	}
}

// lackedValues gives those of a backup's that may yet hold, for the names that a cluster lacks.
func lackedValues(saved, own function.Config, now time.Time) (set []client.NamedValue) {
	saved.DropEnded(now)
	for _, name := range slices.Sorted(maps.Keys(saved)) {
		for _, v := range saved[name] {
			if own[name] == nil {
				set = append(set, client.NamedValue{Name: name, ConfigValue: v})
			}
		}
	}
	return set
}

func (r *restore) setSwitches(ctx context.Context, saved switches) error {
	own, now, err := r.readSwitches(ctx)
	if err != nil {
		return err
	}
	config := client.ConfigChange{Set: lackedValues(saved.Config, own.Config, now)}
	if len(config.Set) > 0 {
		if _, err := Get(ctx, r.Cluster, func(a *client.Admin) (client.GameConfig, error) { return a.ChangeGameConfig(ctx, config) }); err != nil {
			return fmt.Errorf("restore the config: %w", err)
		}
	}
	banned := map[string]bool{}
	for _, ban := range own.Bans {
		banned[ban.Player] = true
	}
	lacking := slices.DeleteFunc(slices.Clone(saved.Bans), func(ban client.Ban) bool { return banned[ban.Player] || !ban.Until.IsZero() && ban.Until.Before(now) })
	if len(lacking) > 0 {
		if _, err := Get(ctx, r.Cluster, func(a *client.Admin) (client.Lockouts, error) {
			return a.ChangeLockouts(ctx, client.LockoutChange{Ban: lacking})
		}); err != nil {
			return fmt.Errorf("restore the bans: %w", err)
		}
	}
	return nil
}

// noteClosure leaves the cluster Healthy: it may be closed for a rolling restart.
func (h *Health) noteClosure() {
	if h.Closure != nil {
		h.note("the game is closed to players", "when it is ready: tagalong players open")
	}
}
