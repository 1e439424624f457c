package replay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/report"
)

const (
	// fixesToLeave is how many fixes in a row must put a traveller at another machine, since they are noisy.
	fixesToLeave = 3
	// lastHandover is how long before the end the last may begin. It outlasts the traveller's calls.
	lastHandover = call.DefaultTimeout + time.Second

	handedOver, takenIn = "travellers handed over", "travellers taken in"
)

// journey is where a traveller stands among the generators. Each has a player for it, and one at a time plays it.
type journey struct {
	abroad int           // fixes in a row at other machines; travel's
	tiles  []int32       // that it has left
	owed   []game.Action // while it was on its way here
}

// luggage is what a traveller takes to the next generator.
type luggage struct {
	Player  int
	Token   string
	Embers  int64
	ShownIn int32
	Tiles   []int32
	Groups  []belonging
}

// belonging is a traveller's session with a group, and the ledger of its writes there.
type belonging struct {
	Function, Name string
	Sessions       [2]string     // of its player and its server
	Reread         bool          `json:",omitempty"`
	Entry          int           `json:",omitempty"` // for that of a neighbourhood. One at the far end of the journey would have the group copied there
	Total          *report.Total `json:",omitempty"`
	Sightings      []sighting    `json:",omitempty"`
}

// expected lists the travellers of other parts who may come to this one's machine.
func (l *lanternfield) expected() []int {
	if l.run.parts == nil {
		return nil
	}
	return slices.DeleteFunc(l.world.Passing(l.run.plays), func(number int) bool { return l.run.plays(int(l.world.Locate(number, 0).Cell)) })
}

// seeOff hands a traveller over once it has come to another machine.
func (l *lanternfield) seeOff(p *player, at time.Duration) {
	cell := int(p.cell.Load())
	if p.abroad++; l.run.plays(cell) {
		p.abroad = 0
	}
	if p.abroad >= fixesToLeave && at < l.run.Duration-lastHandover {
		p.abroad = 0
		p.away.Store(true)
		p.crew.errands <- func(time.Duration) {
			app := p.app.Swap(nil)
			l.run.quitting.Go(func() { l.post(l.pack(p, app), l.run.parts[cell]) })
		}
	}
}

// pack closes a traveller's app once its calls have been counted, and takes its writes out of the ledger.
func (l *lanternfield) pack(p *player, app *app) luggage {
	app.close()
	if p.token != "" {
		l.ownSockets.Add(-1)
	}
	bags := luggage{Player: p.number, Token: p.token, ShownIn: p.shownIn, Tiles: p.tiles}
	groups := []call.Group{p.inventory, l.score(l.world.Team(p.number)), l.presence(p.shownIn), l.presence(p.tile.Load())}
	for _, kind := range otherGroups {
		groups = append(groups, l.run.personal("kv", kind, p.number))
	}
	for _, tile := range p.tiles {
		groups = append(groups, l.presence(tile))
	}
	l.run.ledger.afterResults(func() {
		bags.Embers = p.embers.Load()
		for _, g := range groups {
			b := belonging{Function: g.Function, Name: g.Name, Sessions: [2]string{app.player.Session(g.Function, g.Name), app.server.Session(g.Function, g.Name)}}
			l.run.ledger.withdraw(&b, p.number)
			bags.Groups = append(bags.Groups, b)
		}
	})
	return bags
}

func (b *belonging) group() call.Group { return call.Group{Function: b.Function, Name: b.Name} }

// withdraw leaves the final check of a player's writes to whoever makes the last. A team's are added up when the parts are merged.
func (l *ledger) withdraw(b *belonging, player int) {
	switch a := l.accounts[b.group()]; {
	case a == nil || a.shared:
	case a.level == call.Causal:
		b.Sightings = a.roll[listedAs(player)]
		b.Reread, b.Entry = b.Sightings != nil, a.entries[0]
		delete(a.roll, listedAs(player))
	default:
		b.Reread, b.Total = a.reread, l.tally.Totals[b.group().String()]
		delete(l.accounts, b.group())
		delete(l.tally.Totals, b.group().String())
	}
}

func (l *ledger) deposit(b belonging, p *player) {
	if !b.Reread {
		return
	}
	a := l.account(&step{group: b.group()})
	if a.reread = true; len(a.entries) == 0 && a.level == call.Causal {
		a.wroteAt(b.Entry)
	} else if len(a.entries) == 0 {
		a.wroteAt(int(p.cell.Load()))
	}
	if b.Total != nil {
		l.tally.Totals[b.group().String()] = b.Total
	}
	if b.Sightings != nil {
		a.rollOf()[listedAs(p.number)] = b.Sightings
	}
}

func mailbox(part int) string { return "travellers" + strconv.Itoa(part) }

// post leaves luggage in the group from which a part takes its travellers.
func (l *lanternfield) post(bags luggage, part int) {
	r := l.run
	value, _ := json.Marshal(bags)
	argument, _ := json.Marshal(map[string]string{"key": fmt.Sprint(bags.Player, "@", time.Since(r.start)), "value": string(value)})
	for ; r.ctx.Err() == nil; time.Sleep(pollEvery) {
		if _, err := r.callParts(mailbox(part), "put", string(argument)); err == nil {
			break
		} else if time.Since(r.start) > r.Duration+convergence/2 {
			r.ledger.problem("player %d could not be handed over, so its totals are not checked: %v", bags.Player, err)
			return
		}
	}
	r.ledger.update(func(t *report.Tally) { t.Events[handedOver]++ })
}

// welcome takes in the travellers that other parts have posted, until the run ends.
func (l *lanternfield) welcome() {
	for r := l.run; r.ctx.Err() == nil && time.Since(r.start) < r.Duration; time.Sleep(pollEvery) {
		arrivals, _ := l.fetchLuggage()
		for _, bags := range arrivals {
			p := l.travellers[bags.Player]
			p.crew.errands <- func(at time.Duration) { p.crew.unpack(at, p, bags) }
		}
	}
}

// fetchLuggage gives what has been posted since it last did.
func (l *lanternfield) fetchLuggage() (arrivals []*luggage, _ error) {
	r, box := l.run, mailbox(l.run.Part.Index)
	var posted struct{ Values map[string]string }
	all, err := r.callParts(box, "dump", `{}`)
	if err = cmp.Or(err, json.Unmarshal(all, &posted)); err != nil {
		return nil, err
	}
	for key, value := range posted.Values {
		if bags := new(luggage); l.fetched[key] == nil && json.Unmarshal([]byte(value), bags) == nil {
			l.fetched[key], arrivals = bags, append(arrivals, bags)
		}
		go func() { _, _ = r.callParts(box, "delete", fmt.Sprintf(`{"key":%q}`, key)) }() // or it is found again
	}
	return arrivals, nil
}

// claimLeftLuggage takes over the final check of those who came too late to play here.
func (l *lanternfield) claimLeftLuggage() {
	r := l.run
	_, err := l.fetchLuggage()
	for began := time.Now(); err != nil && time.Since(began) < readTimeout && sleep(r.ctx, pollEvery); {
		_, err = l.fetchLuggage()
	}
	if err != nil {
		r.ledger.problem("part %d could not ask for its last travellers: %v", r.Part.Index+1, err)
	}
	for _, bags := range l.fetched {
		if bags.Groups != nil {
			r.ledger.takeIn(bags, l.travellers[bags.Player])
		}
	}
}

// takeIn leaves the luggage empty.
func (l *ledger) takeIn(bags *luggage, p *player) {
	l.update(func(t *report.Tally) {
		t.Events[takenIn]++
		for _, b := range bags.Groups {
			l.deposit(b, p)
		}
	})
	bags.Groups = nil
}

// unpack opens a traveller's app here, and makes the calls that it missed on its way.
func (c *crew) unpack(at time.Duration, p *player, bags *luggage) {
	fix := c.world.Locate(p.number, at)
	p.cell.Store(fix.Cell)
	p.tile.Store(fix.Tile)
	p.embers.Store(bags.Embers)
	p.token, p.shownIn, p.tiles = bags.Token, bags.ShownIn, bags.Tiles
	if p.token != "" && int(c.ownSockets.Add(1)) > roomForSockets(len(c.run.net.nodes)) {
		c.ownSockets.Add(-1)
		p.token = ""
	}
	p.actAt(at, func() {
		p.launch()
		for _, b := range bags.Groups {
			p.app.Load().player.AddSession(b.Function, b.Name, b.Sessions[0])
			p.app.Load().server.AddSession(b.Function, b.Name, b.Sessions[1])
		}
		c.followAll(p)
	})
	c.run.ledger.takeIn(bags, p)
	p.away.Store(false)
	for _, action := range p.owed {
		c.act(at, p, action)
	}
	p.owed = nil
}

// owe keeps the action of a traveller that its last generator has by now let go.
func (c *crew) owe(at time.Duration, p *player, action game.Action) {
	for fix := range time.Duration(fixesToLeave) {
		if !c.run.plays(int(c.world.Locate(p.number, max(at-fix*time.Second-time.Second/2, 0)).Cell)) {
			return
		}
	}
	p.owed = append(p.owed, action)
}
