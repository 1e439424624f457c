package outbox

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// A player pays for each receiver that is new to the group which it calls, and gets that back if the receiver turns out to exist.
// Only calls are refused for it, so no message that has been saved ever waits.

const rememberedPlayers = 8192

// allowances counts the groups that recent players' messages may still create.
type allowances struct {
	setting        []byte
	perHour, burst float64
	players        *simplelru.LRU[string, *allowance]
	payers         *simplelru.LRU[uint64, *allowance] // see sponsors.go
	paid           *simplelru.LRU[uint64, struct{}]   // calls
}

type allowance struct {
	groups float64 // below zero after a call that took more than was left
	at     time.Duration
}

// follow starts every player afresh if the limits have changed, as entries do.
func (as *allowances) follow(setting []byte) {
	if as.players != nil && bytes.Equal(setting, as.setting) {
		return
	}
	var limits struct {
		PerHour float64 `json:"groups_per_hour"`
		Burst   float64 `json:"group_burst"`
	}
	_ = json.Unmarshal(setting, &limits) // with no setting, the defaults hold
	perHour, burst := cmp.Or(limits.PerHour, service.DefaultGroupsPerHour), cmp.Or(limits.Burst, service.DefaultGroupBurst)
	if as.setting = setting; perHour != as.perHour || burst != as.burst {
		as.perHour, as.burst = perHour, burst
		as.players, _ = simplelru.NewLRU[string, *allowance](rememberedPlayers, nil) // fails only on a size below one
		as.payers, _ = simplelru.NewLRU[uint64, *allowance](rememberedPlayers, nil)
		as.paid, _ = simplelru.NewLRU[uint64, struct{}](rememberedPlayers, nil)
	}
}

func (as *allowances) of(player string, now time.Duration) *allowance {
	a, known := as.players.Get(player)
	if !known {
		a = &allowance{as.burst, now}
		as.players.Add(strings.Clone(player), a)
	}
	return as.refill(a, now)
}

func (as *allowances) refill(a *allowance, now time.Duration) *allowance {
	a.groups, a.at = min(a.groups+(now-a.at).Hours()*as.perHour, as.burst), now
	return a
}

func (o *Outbox) limits() *allowances {
	o.allowances.follow(o.Catalog.Setting(service.PlayersSetting))
	return &o.allowances
}

func (o *Outbox) allowanceOf(player string) *allowance { return o.limits().of(player, o.Now()) }

// MayCreate reports whether a player has any of its allowance left. One call may then take more, or a large one could never be made.
func (o *Outbox) MayCreate(player string) bool { return o.allowanceOf(player).groups >= 1 }

// MayAdvance reports whether a player can pay for so many receivers that may exist, and keep half its burst. If the group moves, that is never repaid.
func (o *Outbox) MayAdvance(player string, receivers int) bool {
	left := o.allowanceOf(player).groups - float64(receivers)
	return left >= max(o.allowances.burst/2, 1)
}

// Unpaid leaves out the new receivers that have been found, which are in order, or that a run which was then refused has paid for.
func (g *Group) Unpaid(receivers, found []state.Group) []state.Group {
	if len(receivers) == 0 { // which spares most writes an allocation
		return nil
	}
	return slices.DeleteFunc(receivers, func(to state.Group) bool {
		_, exists := slices.BinarySearch(found, to)
		return exists || g.charged[to] != nil
	})
}

// Charge comes just before a player's write that sends to new receivers.
func (o *Outbox) Charge(g *Group, player string, receivers []state.Group) {
	if g.charged == nil {
		g.charged = map[state.Group]*allowance{}
	}
	a := o.allowanceOf(player)
	a.groups -= float64(len(receivers))
	for _, to := range receivers {
		g.charged[to] = a
	}
}

// settleCharge takes in what an attempt has shown of its receiver's birth, if anything.
func (g *Group) settleCharge(to state.Group, answer *route.Answer) {
	a, created := g.charged[to], answer.Created || answer.MayHaveCreated
	if a == nil || !created && answer.Err != nil && !answer.Deleted {
		return
	}
	if !created {
		a.groups++
	}
	if delete(g.charged, to); len(g.charged) == 0 {
		g.charged = nil
	}
}
