package replay

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/replay/report"
)

//go:embed raid.ts
var raidSource []byte

const (
	raidLobby = "raidlobby"
	lobbySize = 20
	raidShare = 0.2 // of a player's calls

	raidHits     = "hits in a raid"
	raidShown    = "from a raid's timer to a watcher"
	raidsWatched = "watchers who saw their raid's last hit"
)

// park is the game for a crowd that gathers. Each player joins a raid as it arrives, and watches it to the end.
type park struct {
	*lanternfield
	raiders      map[int]*raider // by player
	watching     context.Context
	stopWatching context.CancelFunc
}

type lobby struct {
	group  call.Group
	sent   atomic.Int64
	totals map[int64]bool // that hits were answered with; the ledger's
}

type raider struct {
	lobby *lobby
	seen  atomic.Int64 // the total that its watch last gave
	phone atomic.Pointer[client.Client]
}

// newPark fills each lobby with those who arrive in one cell, one after another.
func newPark(r *run) workload {
	k := &park{lanternfield: r.game, raiders: map[int]*raider{}}
	k.watching, k.stopWatching = context.WithCancel(r.ctx)
	filling, arrived := map[int32]*lobby{}, map[int32]int{}
	for _, s := range k.world.Sessions {
		if _, ours := slices.BinarySearch(k.numbers, s.Player); !ours {
			continue
		}
		cell := k.world.Locate(s.Player, s.Open).Cell
		if arrived[cell]%lobbySize == 0 {
			filling[cell] = &lobby{group: r.group(raidLobby, "lobby", s.Player), totals: map[int64]bool{}}
			r.recorder.except[filling[cell].group.Name] = false // its total is checked
		}
		arrived[cell]++
		k.raiders[s.Player] = &raider{lobby: filling[cell]}
	}
	r.game.raids = k
	return k
}

func (k *park) groups() int { return k.lanternfield.groups() + k.world.Players/lobbySize }

func (k *park) prepare() error {
	if err := k.run.deploy("ts", map[string][]byte{raidLobby: raidSource}); err != nil {
		// An older release refuses this one's scripts. It can still be played if its own command has deployed raid.ts.
		deployed, _ := k.run.admins[0].Functions(k.run.ctx)
		if client.CodeOf(err) != client.BadRequest || !slices.ContainsFunc(deployed, func(d client.Deployment) bool { return d.Name == raidLobby }) {
			return err
		}
	}
	return k.lanternfield.prepare()
}

// raidState is what a lobby answers.
type raidState struct{ Total, Due int64 }

// hit requires each of a lobby's hits to be answered with a total of its own.
func (k *park) hit(p *player) *step {
	lobby := k.raiders[p.number].lobby
	lobby.sent.Add(1)
	s := newStep(p.phone, lobby.group, "hit", `{}`)
	s.change, s.rows = 1, []string{raidHits}
	s.then = func(res *result) {
		var got raidState
		if res.err != nil {
			return
		}
		if json.Unmarshal(res.reply.Result, &got) != nil || got.Total < 1 || got.Total > lobby.sent.Load() || lobby.totals[got.Total] {
			k.run.ledger.wrongAnswer(lobby.group, res.reply.Result)
		}
		lobby.totals[got.Total] = true
	}
	return s
}

func (b *lobby) look() client.Request {
	return client.Request{Function: b.group.Function, Group: b.group.Name, Method: "look", Argument: []byte(`{}`)}
}

// explain tells a frozen watch from a timer that never ran, and from a phone with no connection.
func (k *park) explain(me *raider) string {
	seen, phone := fmt.Sprintf("one saw %d of %d in %s", me.seen.Load(), len(me.lobby.totals), me.lobby.group), me.phone.Load()
	if phone == nil {
		return seen + ", and never arrived"
	}
	reply, err := phone.Call(k.watching, me.lobby.look())
	if err != nil {
		return fmt.Sprintf("%s, and its own read fails with %v", seen, err)
	}
	return fmt.Sprintf("%s, and its own read gives %s", seen, reply.Result)
}

// watch requires the totals never to fall, nor to pass the hits that were sent.
func (k *park) watch(me *raider, phone *client.Client) {
	group, first := me.lobby.group, true
	me.phone.Store(phone)
	for reply, err := range phone.Watch(k.watching, me.lobby.look()) {
		var got raidState
		came := time.Now()
		right := json.Unmarshal(reply.Result, &got) == nil && got.Total >= me.seen.Load() && got.Total <= me.lobby.sent.Load()
		k.run.ledger.update(func(t *report.Tally) {
			switch {
			case k.watching.Err() != nil: // the tally is closed
			case err != nil:
				t.Events[fmt.Sprint("watches ended by ", client.CodeOf(err))]++
			case !right:
				k.run.ledger.wrongAnswer(group, reply.Result)
			case !first:
				t.Timing(raidShown).Add(came.Sub(time.UnixMilli(got.Due)))
			}
		})
		if first = false; right {
			me.seen.Store(got.Total)
		}
	}
}

// conclude requires every watcher to have seen all hits that were answered.
func (k *park) conclude() {
	var one *raider
	behind := func() (count int) {
		for _, me := range k.raiders {
			if me.seen.Load() < int64(len(me.lobby.totals)) {
				count, one = count+1, me
			}
		}
		return count
	}
	for began := time.Now(); behind() > 0 && time.Since(began) < convergence && k.watching.Err() == nil; {
		time.Sleep(pollEvery)
	}
	left := behind()
	if left > 0 {
		k.run.ledger.problem("%d watchers never saw the last hit of their raid: %s", left, k.explain(one))
	}
	k.stopWatching()
	k.run.ledger.update(func(t *report.Tally) { t.Events[raidsWatched] = int64(len(k.raiders) - left) })
}
