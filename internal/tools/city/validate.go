package city

import (
	"errors"
	"fmt"
	"strings"

	"tagalong/internal/member"
)

// Limits of a city.
const (
	MinRegionals = 3
	MinMemoryMiB = 128
	maxDelayMs   = 10_000
)

// DefaultBudget is the size of a node whose row gives none.
func DefaultBudget(kind member.Kind) (cores, memoryMiB int) {
	if kind == member.Regional {
		return 16, 16384
	}
	return 4, 2048
}

// Validate names the first thing that is wrong with the city.
func (c *City) Validate() error {
	ms := c.RoundTrips
	for _, delay := range []struct {
		key   string
		value float64
	}{
		{"radio", ms.Radio}, {"same_domain", ms.SameDomain}, {"edge_to_edge", ms.EdgeToEdge}, {"per_km", ms.PerKm},
		{"edge_to_regional", ms.EdgeToRegional}, {"regional_to_regional", ms.RegionalToRegional},
		{"between_metros", ms.BetweenMetros}, {"jitter", ms.Jitter},
	} {
		if !within(delay.value, 0, maxDelayMs) {
			return fmt.Errorf("round_trip_ms.%s is %v: it must be from 0 to %d", delay.key, delay.value, maxDelayMs)
		}
	}
	if !within(c.LinkMbit, 0, 1e6) {
		return fmt.Errorf("link_mbit_s is %v: it must be from 0 (no cap) to 1000000", c.LinkMbit)
	}
	if !within(c.SyncMs, 0, maxDelayMs) {
		return fmt.Errorf("sync_ms is %v: it must be from 0 to %d", c.SyncMs, maxDelayMs)
	}

	folders, ids := map[string]int{}, map[member.ID]string{}
	for i, n := range c.Nodes {
		if err := ValidateNode(n); err != nil {
			return fmt.Errorf("node %d (%q): %w", i+1, n.Name, err)
		}
		folder, id := strings.ToLower(n.Name), member.IDOf(n.Name) // some file systems ignore case
		if first, taken := folders[folder]; taken {
			return fmt.Errorf("node %d (%q): duplicate name, already used by node %d", i+1, n.Name, first)
		}
		if other, taken := ids[id]; taken {
			return fmt.Errorf("node %d (%q): its name hashes as %q does; rename one of them", i+1, n.Name, other)
		}
		folders[folder], ids[id] = i+1, n.Name
	}
	if regionals := len(c.OfKind(member.Regional)); regionals < MinRegionals {
		return fmt.Errorf("a city needs at least three regional nodes, and this one has %d", regionals)
	}
	return nil
}

// ValidateNode names the first thing that is wrong with one node's row.
func ValidateNode(n member.Profile) error {
	if err := member.CheckName(n.Name); err != nil {
		return err
	}
	switch {
	case n.Kind != member.Edge && n.Kind != member.Regional:
		return fmt.Errorf(`kind is %q: it must be "edge" or "regional"`, n.Kind)
	case n.Metro == "":
		return errors.New("metro is required")
	case n.Domain == "":
		return errors.New("domain is required")
	case !within(n.Lat, -90, 90):
		return fmt.Errorf("lat is %v: it must be from -90 to 90", n.Lat)
	case !within(n.Lon, -180, 180):
		return fmt.Errorf("lon is %v: it must be from -180 to 180", n.Lon)
	case n.Cores < 1:
		return fmt.Errorf("cores is %d: it must be at least 1", n.Cores)
	case n.MemoryMiB < MinMemoryMiB:
		return fmt.Errorf("memory_mib is %d: it must be at least %d", n.MemoryMiB, MinMemoryMiB)
	}
	return nil
}

// within is false for NaN.
func within(value, low, high float64) bool { return value >= low && value <= high }
