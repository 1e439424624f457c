package node

import (
	"cmp"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/index"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// Config is what a node is told.
type Config struct {
	Self member.Profile
	// Seeds are the names and addresses of some regionals. These addresses come before recorded ones.
	Seeds  []member.Profile
	Policy placement.Policy
	// MemoryBytes bounds resident groups. Zero means a share of Self.MemoryMiB.
	MemoryBytes int64
	// LeastIndexed is how many keys a prefix needs to be given an index. Zero means the usual number.
	LeastIndexed int
	// MostListed is how many request IDs a sheet may list. Zero means the usual number.
	MostListed int
	// FeedShardBytes is the most that a feed's shard holds itself. Zero means the usual number.
	FeedShardBytes uint64
	// AcceptsJumps has the cluster's time follow any jump of the regionals' clocks. It spares a cluster on one machine the operator's command
	// after its virtual machine was frozen. Anywhere else one bad time server would end keys: see journal/decisions/bounded-and-causal/cluster-time.md.
	AcceptsJumps bool
	// TimeByUptime, if not nil, gives the cluster's time as the machine has counted it on from an earlier run, or zero.
	TimeByUptime func() time.Time
	// Uptime is how long the machine has run, as the node starts.
	Uptime time.Duration
}

// Everything that a node keeps in memory has a share of its budget.

func (c *Config) mebibytes() int { return max(c.Self.MemoryMiB, 64) }

func (c *Config) residentBytes() int64 {
	if c.MemoryBytes > 0 {
		return c.MemoryBytes
	}
	return c.Self.CacheBytes() / 10
}

func (c *Config) routes() int   { return min(c.mebibytes()*100, 400_000) }
func (c *Config) copies() int   { return min(c.mebibytes()*10, 50_000) }
func (c *Config) inFlight() int { return max(c.mebibytes()*16, 4096) }

func (c *Config) unsyncedBytes() int64 { return max(c.Self.SpareBytes()/128, 1<<20) }
func (c *Config) waitingBytes() int    { return int(max(c.Self.SpareBytes()/64, 4<<20)) }
func (c *Config) intakeBytes() int     { return int(max(c.Self.SpareBytes()/8, 16<<20)) }
func (c *Config) sheetBytes() int      { return int(max(c.Self.SpareBytes()/128, 1<<20)) } // a sheet takes some four times its bytes
func (c *Config) indexBytes() int64    { return c.Self.SpareBytes() / 32 }

// An edge is under pressure, and sheds groups, beyond this many voters.
func (c *Config) voters() int64 { return int64(c.mebibytes()) * 500 }

func (c *Config) laneLimits() lane.Limits {
	return lane.Limits{
		Routes: c.routes(), InFlight: c.inFlight(), LeastIndexed: cmp.Or(c.LeastIndexed, index.UsualLeastKeys),
		IntakeBytes: c.intakeBytes(), WaitingBytes: c.waitingBytes(), ResidentBytes: c.residentBytes(), IndexBytes: c.indexBytes(),
		Copies: copies.Limits{Copies: c.copies(), SheetBytes: c.sheetBytes(), Listed: cmp.Or(c.MostListed, state.MaxListed)},
	}
}
