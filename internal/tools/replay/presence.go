package replay

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
)

// presenceLasts is a little under the time for which the sample lists a player.
const presenceLasts = 9*time.Minute + 50*time.Second

func isPresence(group call.Group) bool { return sampleOf(group.Function) == "presence" }

// roll is the ledger of a neighbourhood whose history is not kept: for each player, the writes that may be its last.
type roll map[string][]sighting

type sighting struct {
	Listed         []byte        // the player's entry in the list, which is its update's argument; nil if it left
	Sent, Answered time.Duration // unset unless the write is sure to last
}

// playerIn gives the part of an entry or an argument that names the player.
func playerIn(entry []byte) string {
	return string(entry[:max(bytes.IndexAny(entry, ",}"), 0)])
}

func listedAs(player int) string { return `{"player":"` + playerID(player) + `"` }

// add notes a write that may have been applied. One that is sure to last replaces those that its player knew to be done.
func (r roll) add(res *result, lasts bool) {
	player, now := playerIn(res.argument), sighting{Sent: res.at, Answered: unset}
	if res.method == "update" {
		now.Listed = res.argument
	}
	if lasts {
		now.Answered = res.at + res.latency
		r[player] = slices.DeleteFunc(r[player], func(old sighting) bool { return old.Answered <= res.at })
	}
	r[player] = append(r[player], now)
}

// check compares the whole neighbourhood, as read by a time, with the writes.
func (r roll) check(whole []byte, at time.Duration) error {
	var state struct{ Players []json.RawMessage }
	if err := json.Unmarshal(whole, &state); err != nil {
		return err
	}
	listed := map[string][]byte{}
	for _, entry := range state.Players {
		listed[playerIn(entry)] = entry
	}
	for player, writes := range r {
		got := listed[player]
		fits := func(s sighting) bool { return bytes.Equal(got, s.Listed) || got == nil && at-s.Sent > presenceLasts }
		if slices.ContainsFunc(writes, func(s sighting) bool { return s.Answered != unset }) && !slices.ContainsFunc(writes, fits) {
			return fmt.Errorf("it lists %q, but the last write of %s} left %q", got, player, writes[len(writes)-1].Listed)
		}
	}
	return nil
}
