package replay

import (
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/report"
)

const (
	// justConnected is how long after connecting a client may still be telling the cluster that it has come.
	justConnected = 200 * time.Millisecond
	longestRest   = 5 * time.Minute
	sessionsShown = 5
)

// visit is what is counted of a player's present session in a day.
type visit struct {
	*game.Session
	calls int
}

// setUpDay has the groups born at home, in a session of long ago.
func (l *lanternfield) setUpDay() []iter.Seq[*step] {
	for _, p := range l.players {
		if !p.newcomer {
			p.app.Store(p.newApp(""))
		}
	}
	return []iter.Seq[*step]{l.openTiles, l.foundTeams, l.playBefore}
}

// foundTeams has each born where one of its local members lives.
func (l *lanternfield) foundTeams(yield func(*step) bool) {
	founded := map[int]bool{}
	for _, p := range l.players {
		if team := l.world.Team(p.number); !founded[team] && !p.newcomer && !l.world.IsVisitor(p.number) {
			if founded[team] = true; !yield(newStep(p.phone, l.score(team), "get", `{}`)) {
				return
			}
		}
	}
}

// night closes every app, and waits until the nodes have dropped the groups from memory.
func (r *run) night() {
	for _, p := range r.phones {
		p.quit()
	}
	r.quitting.Wait()
	seeded, began := r.resident(), time.Now()
	left := seeded
	for ; !r.Warm && left > seeded/10 && time.Since(began) < longestRest && r.ctx.Err() == nil; left = r.resident() {
		r.Progress(fmt.Sprintf("waiting for the nodes to drop idle groups from memory: %d replicas are left", left))
		time.Sleep(8 * pollEvery)
	}
	r.ledger.update(func(t *report.Tally) { t.Events["replicas in memory at the start"] = left })
}

// resident counts the replicas in the memory of this part's share of the nodes.
func (r *run) resident() int64 {
	var count atomic.Int64
	_ = r.eachNode(func(node int) error {
		if node%r.Part.Of == r.Part.Index {
			if s, err := r.status(r.ctx, node, false); err == nil {
				count.Add(s.Status.Resident)
			}
		}
		return nil
	})
	return count.Load()
}

// turn opens or closes a player's app. It opens knowing its entries and nothing of its groups but their names, and says that its player is here.
func (c *crew) turn(t game.Turn) {
	p := c.byNumber[t.Player]
	if t.At == t.Close {
		p.quit()
		return
	}
	fix := c.world.Locate(p.number, t.At)
	p.cell.Store(fix.Cell)
	p.tile.Store(fix.Tile)
	p.newCell.Store(false)
	p.shownIn, p.visit = fix.Tile, visit{Session: t.Session}
	p.actAt(t.At, func() {
		p.launch()
		// The server speaks for the player, since it may call all of its groups.
		p.app.Load().server.Here(playerID(p.number))
	})
	if c.raids != nil {
		go c.raids.watch(c.raids.raiders[p.number], p.app.Load().player)
	}
}

// dayRows gives the rows of the report that a player's next call counts in.
func (c *crew) dayRows(at time.Duration, p *player) []string {
	p.visit.calls++
	rows := []string{"sessions: " + string(p.visit.Phase), "sessions' later calls"}
	if p.visit.calls <= sessionsShown {
		rows[1] = fmt.Sprint("sessions' call ", p.visit.calls)
		rows = append(rows, "first calls "+c.whereabouts(p))
	}
	if at-p.visit.Open < justConnected {
		rows = append(rows, fmt.Sprint("first calls within ", justConnected))
	}
	return rows
}

func (c *crew) whereabouts(p *player) string {
	switch {
	case p.newcomer:
		return "of new players"
	case c.world.IsVisitor(p.number):
		return "of visitors"
	case p.visit.Elsewhere:
		return "somewhere new"
	}
	return "in the same place"
}
