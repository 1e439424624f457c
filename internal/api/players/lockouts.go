package players

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// Every node keeps all bans, so that a call needs nobody's word. They are spread over many settings, so that a new one sends each node only its own.
const (
	closureSetting  = "api/closure"
	banShards       = 64
	maxShardBytes   = 16 << 10
	maxMessageBytes = 500
	maxExceptions   = 100
)

var banSettings = func() (names [banShards]string) {
	for i := range names {
		names[i] = fmt.Sprint("api/bans/", i)
	}
	return names
}()

func shardOf(player string) int { return int(call.HashPlayer(player) % banShards) }

// Lockouts are a node's copy of who is kept out. They never change. Nil keeps nobody out.
type Lockouts struct {
	closure       *schema.Closure
	storedClosure []byte
	shards        [banShards]banShard
}

type banShard struct {
	stored []byte
	bans   map[string]schema.Ban
}

func readShard(stored []byte) banShard {
	var list []schema.Ban
	_ = json.Unmarshal(stored, &list) // there may be none
	shard := banShard{stored, make(map[string]schema.Ban, len(list))}
	for _, ban := range list {
		shard.bans[ban.Player] = ban
	}
	return shard
}

func holds(ban schema.Ban, now time.Time) bool { return ban.Until.IsZero() || now.Before(ban.Until) }

// standing lists the bans that hold, by player.
func (s banShard) standing(now time.Time) []schema.Ban {
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(s.bans), byPlayer), func(ban schema.Ban) bool { return !holds(ban, now) })
}

func byPlayer(a, b schema.Ban) int { return strings.Compare(a.Player, b.Player) }

// Follow gives the lockouts of some settings. It decodes only those that have changed.
func (l *Lockouts) Follow(setting func(name string) []byte) *Lockouts {
	next := *cmp.Or(l, new(Lockouts))
	if stored := setting(closureSetting); !bytes.Equal(stored, next.storedClosure) {
		next.closure, next.storedClosure = nil, stored
		_ = json.Unmarshal(stored, &next.closure) // there may be none
	}
	some := next.closure != nil
	for i, name := range banSettings {
		if stored := setting(name); !bytes.Equal(stored, next.shards[i].stored) {
			next.shards[i] = readShard(stored)
		}
		some = some || len(next.shards[i].bans) > 0
	}
	if !some {
		return nil
	}
	return &next
}

// Refusal says why a player is kept out, or is nil.
func (l *Lockouts) Refusal(player string, now time.Time) *call.Error {
	if l == nil {
		return nil
	}
	if ban, banned := l.shards[shardOf(player)].bans[player]; banned && holds(ban, now) {
		if ban.Until.IsZero() {
			return refusal("this player is banned", ban.Reason)
		}
		return refusal("this player is banned until "+ban.Until.UTC().Format(time.RFC3339), ban.Reason)
	}
	if l.closure != nil && !slices.Contains(l.closure.Except, player) {
		return refusal("the game is closed", l.closure.Message)
	}
	return nil
}

func refusal(what, message string) *call.Error {
	if message != "" {
		what += ": " + message
	}
	return &call.Error{Code: call.Forbidden, Detail: what}
}

// Closure is nil while the game is open.
func (l *Lockouts) Closure() *schema.Closure {
	if l == nil {
		return nil
	}
	return l.closure
}

// List gives those that hold.
func (l *Lockouts) List(now time.Time) schema.Lockouts {
	list := schema.Lockouts{Closure: l.Closure(), Bans: []schema.Ban{}}
	if l != nil {
		for _, shard := range l.shards {
			list.Bans = append(list.Bans, shard.standing(now)...)
		}
		slices.SortFunc(list.Bans, byPlayer)
	}
	return list
}

// An Edit gives the next value of one setting.
type Edit struct {
	Setting string
	Apply   func(stored []byte) ([]byte, error)
}

// Edits checks a change, and gives what it does to the settings. The game opens last, so that it lets in nobody whom the change bans.
func Edits(change schema.LockoutChange, now time.Time) (edits []Edit, _ error) {
	if err := checkChange(change, now); err != nil {
		return nil, err
	}
	var shards [banShards]schema.LockoutChange
	for _, ban := range change.Ban {
		part := &shards[shardOf(ban.Player)]
		part.Ban = append(part.Ban, ban)
	}
	for _, player := range change.Unban {
		part := &shards[shardOf(player)]
		part.Unban = append(part.Unban, player)
	}
	for i, part := range shards {
		if len(part.Ban)+len(part.Unban) > 0 {
			edits = append(edits, Edit{banSettings[i], func(stored []byte) ([]byte, error) { return readShard(stored).changed(part, now) }})
		}
	}
	if change.Close != nil || change.Open {
		edits = append(edits, Edit{closureSetting, func([]byte) ([]byte, error) { return json.Marshal(change.Close) }})
	}
	return edits, nil
}

func (s banShard) changed(change schema.LockoutChange, now time.Time) ([]byte, error) {
	for _, player := range change.Unban {
		delete(s.bans, player)
	}
	for _, ban := range change.Ban {
		s.bans[ban.Player] = ban
	}
	stored, err := json.Marshal(s.standing(now))
	if len(stored) > maxShardBytes && len(stored) > len(s.stored) {
		return nil, fmt.Errorf("the bans would pass their room of about %d KiB: end some, and have the login service turn those players away", banShards*maxShardBytes>>10)
	}
	return stored, err
}

func checkChange(change schema.LockoutChange, now time.Time) error {
	closure := cmp.Or(change.Close, new(schema.Closure))
	names, texts := slices.Concat(change.Unban, closure.Except), []string{closure.Message}
	for _, ban := range change.Ban {
		if names, texts = append(names, ban.Player), append(texts, ban.Reason); !holds(ban, now) {
			return fmt.Errorf("the ban of %.100q has ended already", ban.Player)
		}
	}
	switch {
	case change.Close != nil && change.Open:
		return errors.New(`give "close" or "open", not both`)
	case len(closure.Except) > maxExceptions:
		return fmt.Errorf("a closed game may let %d players in at most", maxExceptions)
	case slices.ContainsFunc(texts, func(text string) bool { return len(text) > maxMessageBytes }):
		return fmt.Errorf("a message or a reason has %d bytes at most", maxMessageBytes)
	}
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return fmt.Errorf("%.100q is no player's ID: %w", name, err)
		}
	}
	return nil
}
