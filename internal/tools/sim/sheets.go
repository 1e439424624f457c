package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/session"
)

// SheetsFrom is the first of the seeds in which visitors write to places (places.go) while edges are cut off, beside all that any seed has.
const SheetsFrom = 11 * TwoDisksFrom

// withSheets leaves time for a site to find that it is cut off.
func (p plan) withSheets(seed uint64) plan {
	p.visited, p.length = true, p.length+6*time.Second
	switch seed % 4 {
	case 0:
		return p.withFeeds(0)
	case 1:
		return p.withTrustedDisks()
	}
	return p
}

// A visitor calls one plaza as a client library does, one call at a time.
type visitor struct {
	*plaza
	view
	caller    call.Caller
	entry     *machine
	token     string
	version   uint64
	skew      time.Duration
	lastID    time.Duration
	unsettled *move // a write that was given up
	lost      int   // sessions, by a node's word
}

func (t *plaza) newVisitor(player string) *visitor {
	v := &visitor{plaza: t, view: newView(), lastID: -time.Hour}
	if player != "" {
		v.caller = call.Caller{Kind: call.Player, ID: player}
	}
	return v
}

func (w *world) newPlaza(name string) *plaza {
	stamped := !slices.Contains(w.faults, "upgrade") && !slices.Contains(w.faults, "step clock") && !w.wrongClocks
	return &plaza{world: w, Group: call.Group{Function: places, Name: name}, follows: map[trace][]trace{}, stamped: stamped}
}

// begin makes a write with the visitor's next ID.
func (v *visitor) begin(method string, arg argument) *move {
	v.lastID = max(v.lastID+time.Millisecond, v.now+v.skew)
	m := &move{number: len(v.moves) + 1, keys: []string{arg.Key}, causes: maps.Clone(v.past)}
	arg.N, v.moves = int64(m.number), append(v.moves, m)
	m.Request = call.Request{
		Group: v.Group, Method: method, Argument: encode(arg), ID: v.timedID(v.lastID - v.now), Caller: v.caller, Order: call.Order{Nonce: 1, Firm: true},
	}
	if method == "both" {
		m.keys = append(m.keys, arg.Item)
	}
	if arg.Lat > 0 {
		m.ends = v.now + time.Duration(arg.Lat)*time.Millisecond
	}
	m.portable = method == "clear" || method == "set" && (v.caller.ID == "" || arg.Lat > 0)
	m.portable = m.portable && cmp.Or(v.caller.ID, arg.Key) == arg.Key
	return m
}

// call sends a request under the visitor's session.
func (v *visitor) call(req call.Request, then func(call.Reply)) {
	who, entry := "visitor "+v.caller.ID, v.entry
	req.Session, req.Timeout = v.token, cmp.Or(req.Timeout, 3*time.Second)
	v.tracef(who, "asks %s: %s %s %.80s id=%s %+v", entry.Name, req.Group, req.Method, req.Argument, req.ID, req.Order)
	v.send(entry, req, func(reply call.Reply) {
		v.tracef(who, "gets from %s: %.200s %v node=%s saved=%d token=%s", entry.Name, reply.Result, reply.Err, reply.Node, reply.Saved, reply.Session)
		v.absorb(reply.Result)
		if reply.Err == nil || reply.Err.Code == call.OutOfTurn && reply.Session != "" {
			v.token = cmp.Or(reply.Session, v.token)
		} else if reply.Err.Code == call.SessionLost {
			v.lost++
			v.stats["sessions lost with a sheet"]++
			v.startAfresh(reply.Session)
		}
		then(reply)
	})
}

// startAfresh goes on with what is left of a session. A write that is still in doubt may not run without what it had seen.
func (v *visitor) startAfresh(token string) {
	if v.token, v.view = token, newView(); v.unsettled != nil {
		v.unsettled.Order.CallOff = true
	}
}

func (v *visitor) read(watch bool, then func(call.Reply)) {
	req := call.Request{Group: v.Group, Method: "all", Argument: []byte("{}"), Caller: v.caller, Watch: watch, After: v.version, Timeout: 1500 * time.Millisecond}
	v.call(req, func(reply call.Reply) {
		if reply.Err == nil {
			v.version = reply.Version
			v.saw(v.view, valuesOf(reply.Result))
		}
		then(reply)
	})
}

// write makes a move's first attempt, and gives it up unless that tells its fate.
func (v *visitor) write(m *move, then func(call.Reply)) {
	v.unsettled = m
	v.call(m.Request, func(reply call.Reply) {
		switch v.checkSaved(m, reply); {
		case reply.Err == nil:
			m.saved, v.unsettled = reply.Saved == call.SavedYes, nil
			v.wrote(v.view, m)
		case !reply.Err.MaybeApplied:
			if m.refused, v.unsettled = true, nil; m.seen {
				v.failf("write %d of %s has been seen, but gets %v", m.number, v.Group, reply.Err)
			}
		}
		then(reply)
	})
}

func (v *visitor) checkSaved(m *move, reply call.Reply) {
	if reply.Saved != call.SavedLocal {
		return
	}
	if v.stats["local writes"]++; !m.portable {
		v.failf("write %d of %s isn't portable, but %s has taken it", m.number, v.Group, reply.Node)
	}
}

// settle sends the write that was given up.
func (v *visitor) settle(then func(call.Reply)) {
	m := v.unsettled
	req := m.Request
	req.Order.GivenUp = true
	v.call(req, func(reply call.Reply) {
		if v.checkSaved(m, reply); reply.Err == nil || reply.Err.Code == call.RequestExpired || reply.Err.Code == call.BadRequest && !v.stamped {
			v.stats["writes settled"]++
			if v.unsettled = nil; !req.Order.CallOff && reply.Err == nil {
				v.inherit(map[*move]bool{m: false})
			}
		}
		then(reply)
	})
}

func (v *visitor) flush(then func(call.Reply)) {
	v.call(call.Request{Group: v.Group, Method: call.FlushMethod, Caller: v.caller}, func(reply call.Reply) {
		if reply.Err == nil && session.NamesSheet(reply.Session) {
			v.failf("a flush of %s leaves a sheet in its session", v.Group)
		}
		then(reply)
	})
}

func (v *visitor) invent() *move {
	arg := argument{Key: "k" + strconv.Itoa(v.rand.IntN(v.keys)), Item: "other", Lat: pick[int64](v.rand, 0, 0, 600_000, 2000)}
	if v.caller.ID != "" && v.chance(0.9) {
		arg.Key, arg.Lat = v.caller.ID, cmp.Or(arg.Lat, 600_000)
	}
	return v.begin(pick(v.rand, "set", "set", "set", "set", "set", "set", "clear", "clear", "swap", "both"), arg)
}

// play makes one call after another, until the time of faults ends.
func (v *visitor) play() {
	if v.now >= v.nemesis.until {
		return
	}
	next := func(reply call.Reply) {
		if v.chance(v.roam / 4) {
			v.entry = pick(v.rand, v.machines...)
		}
		if reply.Err != nil && reply.Err.Code == call.SessionBehind && v.chance(0.3) {
			v.stats["sessions given up"]++
			v.startAfresh(session.WithoutSheets(v.token))
		}
		v.after(v.upTo(min(v.pause, 200*time.Millisecond)), v.play)
	}
	switch {
	case v.chance(v.reads / 2):
		v.read(v.chance(0.1), next)
	case v.chance(0.01):
		v.flush(next)
	case v.unsettled != nil:
		v.settle(next)
	default:
		v.insist(v.invent(), next)
	}
}

// insist sends a write, perhaps with a second attempt that comes late and is never answered. It calls again if the write is stale.
func (v *visitor) insist(m *move, then func(call.Reply)) {
	m.Timeout = between(v.rand, 200*time.Millisecond, 3*time.Second)
	if v.chance(0.1) {
		req, entry := m.Request, pick(v.rand, v.entry, pick(v.rand, v.machines...))
		req.Session, v.unsettled = v.token, m
		v.after(between(v.rand, time.Millisecond, 3*time.Second), func() { v.send(entry, req, func(call.Reply) {}) })
		then(call.Reply{})
		return
	}
	v.write(m, func(reply call.Reply) {
		if reply.Err == nil || reply.Err.Code != call.StaleID || !m.refused {
			then(reply)
			return
		}
		if v.stats["stale IDs"]++; m.Raise {
			v.failf("write %d of %s is to be raised, but gets %v", m.number, v.Group, reply.Err)
		}
		if stamp := time.UnixMilli(reply.Err.StampMs).Sub(epoch); v.caller.ID != "" && stamp < v.now+10*time.Second {
			v.lastID = max(v.lastID, stamp)
		}
		again := v.invent()
		if again.Raise = v.caller.ID == ""; again.Raise {
			again.portable = false
		}
		v.write(again, then)
	})
}

// outing is the visitors of a seed.
type outing struct {
	*world
	plazas   []*plaza
	visitors []*visitor
	replaced bool // an operator may have replaced a plaza, or its code
}

func (w *world) openPlaces(feeds *follower) *outing {
	o := &outing{world: w, plazas: []*plaza{w.newPlaza("kept"), w.newPlaza("imported")}}
	w.demand("deploy", w.placesDeployment(0))
	if o.plazas[1].imported = true; feeds != nil {
		feeds.keepReading(places)
	}
	for _, t := range o.plazas {
		w.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(t.Group, call.Causal, done) })
	}
	return o
}

// begin has the visitors play until the faults end.
func (o *outing) begin() {
	edges := o.allOf(member.Edge)
	for i := range 2 + o.players {
		v := o.plazas[i%4/3].newVisitor(pick(o.rand, "", "player"+strconv.Itoa(i), "k"+strconv.Itoa(i)))
		v.entry, v.skew = pick(o.rand, edges[0], edges[0], pick(o.rand, o.machines...)), pick(o.rand, 0, 0, o.upTo(4*time.Second)-2*time.Second)
		o.visitors = append(o.visitors, v)
		v.play()
	}
	o.after(o.upTo(2*time.Second), func() { o.cut(edges) })
	if o.replaced = o.chance(0.4); o.replaced {
		o.meddle(nil)
	}
}

func (o *outing) cut(edges []*machine) {
	if o.now >= o.nemesis.until {
		return
	}
	m := pick(o.rand, edges[0], edges[0], pick(o.rand, edges...))
	o.tracef("world", "FAULT a long cut at %s", m.Name)
	lift, lifted := o.nemesis.cutOff(func(from, to *machine) bool { return from == m || to == m }), false
	end := func() {
		if !lifted {
			lifted = true
			lift()
		}
	}
	o.nemesis.undo = append(o.nemesis.undo, end)
	o.after(2*time.Second+o.upTo(4*time.Second), end)
	o.after(time.Second+o.upTo(7*time.Second), func() { o.cut(edges) })
}

// meddle deploys, and takes one plaza back to an archive.
func (o *outing) meddle(saved []byte) {
	if o.now >= o.nemesis.until {
		return
	}
	name, draw := o.plazas[1].Group, o.rand.IntN(4)
	pick(o.rand, o.machines...).operate(func(at *node.Node, done func(*call.Error)) {
		switch {
		case draw == 0:
			o.placesDeployment(pick(o.rand, 0, 1, migratingRelease))(at, done)
		case draw == 1 && saved != nil:
			at.Import(name, saved, done)
		default:
			at.Export(name, func(archive []byte, err *call.Error) {
				saved = archive
				done(err)
			})
		}
	}, func(*call.Error) {})
	o.after(o.upTo(2*time.Second), func() { o.meddle(saved) })
}

// conclude demands that every sheet is saved or its sessions told, and that all nodes agree.
func (o *outing) conclude() (groups []call.Group) {
	o.pass(4 * time.Second) // for the late attempts
	harmless := !o.replaced && !slices.ContainsFunc(o.faults, func(name string) bool {
		return slices.Contains([]string{"wipe", "old disk", "damage", "remove", "long night", "step clock"}, name)
	})
	for _, v := range o.visitors {
		if v.comeHome(); v.lost > 0 && harmless && !o.wrongClocks {
			o.failf("a session of %s was lost, though no disk was, and nothing was replaced", v.Group)
		}
	}
	for _, t := range o.plazas {
		t.mustAgree(slices.DeleteFunc(slices.Clone(o.visitors), func(v *visitor) bool { return v.plaza != t })...)
		groups = append(groups, t.Group)
	}
	return groups
}

// comeHome settles and flushes a session in a healed cluster.
func (v *visitor) comeHome() {
	v.await(convergeWithin, func() string {
		v.entry = pick(v.rand, v.machines...)
		if v.unsettled != nil {
			return fmt.Sprintf("a write to %s isn't settled: %v", v.Group, outcome(v.world, v.settle).Err)
		}
		if err := outcome(v.world, v.flush).Err; err != nil {
			return fmt.Sprintf("a flush of %s fails: %v", v.Group, err)
		}
		return ""
	})
}

// mustAgree demands one state at every node, with all that was saved, and all that some sessions have flushed.
func (t *plaza) mustAgree(flushed ...*visitor) (agreed map[string]int) {
	t.await(convergeWithin, func() string {
		for _, m := range t.machines {
			if m.process != nil && ask(m.process, (*node.Node).Status).Sheets > 0 {
				return m.Name + " keeps a sheet"
			}
		}
		for i, m := range t.machines {
			reply := t.callAt(m, call.Request{Group: t.Group, Method: "all", Argument: []byte("{}")})
			if i == 0 {
				agreed = valuesOf(reply.Result)
			}
			if reply.Err != nil || !maps.Equal(agreed, valuesOf(reply.Result)) {
				return fmt.Sprintf("%s has %.200s in %s, or %v, but another node has %v", m.Name, reply.Result, t.Group, reply.Err, agreed)
			}
		}
		return ""
	})
	all := newView()
	for _, m := range t.moves {
		if m.saved && !t.imported {
			all.past[m] = true
		}
	}
	t.saw(all, agreed)
	for _, v := range flushed {
		t.saw(v.view, agreed)
	}
	return agreed
}
