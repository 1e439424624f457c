package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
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
func (p Plan) withSheets(*rand.Rand) Plan {
	p.visited, p.Length = true, p.Length+6*time.Second
	return p
}

// A visitor calls one plaza as a client library does, one call at a time.
type Visitor struct {
	*Plaza
	view
	Caller    call.Caller
	Entry     *Machine
	Token     string
	Version   uint64
	Skew      time.Duration
	LastID    time.Duration
	Unsettled *Move // a write that was given up
	Lost      int   // sessions, by a node's word
}

func (t *Plaza) NewVisitor(player string) *Visitor {
	v := &Visitor{Plaza: t, view: newView(), LastID: -time.Hour}
	if player != "" {
		v.Caller = call.Caller{Kind: call.Player, ID: player}
	}
	return v
}

func (w *World) NewPlaza(name string) *Plaza {
	stamped := !slices.Contains(w.Faults, "upgrade") && !slices.Contains(w.Faults, "step clock") && !w.WrongClocks
	t := &Plaza{World: w, Group: call.Group{Function: places, Name: name}, follows: map[trace][]trace{}, Stamped: stamped}
	if w.plazas == nil {
		w.plazas = map[call.Group]*Plaza{}
	}
	w.plazas[t.Group] = t
	return t
}

// Begin makes a write with the visitor's next ID.
func (v *Visitor) Begin(method string, arg Argument) *Move {
	v.LastID = max(v.LastID+time.Millisecond, v.Now+v.Skew)
	m := &Move{Number: len(v.Moves) + 1, keys: []string{arg.Key}, causes: maps.Clone(v.past)}
	arg.N, v.Moves = int64(m.Number), append(v.Moves, m)
	m.Request = call.Request{
		Group: v.Group, Method: method, Argument: Encode(arg), ID: v.TimedID(v.LastID - v.Now), Caller: v.Caller, Order: call.Order{Nonce: 1, Firm: true},
	}
	if method == "both" {
		m.keys = append(m.keys, arg.Item)
	}
	if arg.Lat > 0 {
		m.ends = v.Now + time.Duration(arg.Lat)*time.Millisecond
	}
	m.Portable = method == "clear" || method == "set" && (v.Caller.ID == "" || arg.Lat > 0)
	m.Portable = m.Portable && cmp.Or(v.Caller.ID, arg.Key) == arg.Key
	return m
}

// Call sends a request under the visitor's session.
func (v *Visitor) Call(req call.Request, then func(call.Reply)) {
	who, entry := "visitor "+v.Caller.ID, v.Entry
	req.Session, req.Timeout = v.Token, cmp.Or(req.Timeout, 3*time.Second)
	v.Tracef(who, "asks %s: %s %s %.80s id=%s %+v", entry.Name, req.Group, req.Method, req.Argument, req.ID, req.Order)
	v.Send(entry, req, func(reply call.Reply) {
		v.Tracef(who, "gets from %s: %.200s %v node=%s saved=%d token=%s", entry.Name, reply.Result, reply.Err, reply.Node, reply.Saved, reply.Session)
		v.absorb(reply.Result)
		if reply.Err == nil || reply.Err.Code == call.OutOfTurn && reply.Session != "" {
			v.Token = cmp.Or(reply.Session, v.Token)
		} else if reply.Err.Code == call.SessionLost {
			v.Lost++
			v.Stats["sessions lost with a sheet"]++
			v.StartAfresh(reply.Session)
		}
		then(reply)
	})
}

// StartAfresh goes on with what is left of a session. A write that is still in doubt may not run without what it had seen.
func (v *Visitor) StartAfresh(token string) {
	if v.Token, v.view = token, newView(); v.Unsettled != nil {
		v.Unsettled.Order.CallOff = true
	}
}

func (v *Visitor) Read(watch bool, then func(call.Reply)) {
	req := call.Request{Group: v.Group, Method: "all", Argument: []byte("{}"), Caller: v.Caller, Watch: watch, After: v.Version, Timeout: 1500 * time.Millisecond}
	v.Call(req, func(reply call.Reply) {
		if reply.Err == nil {
			v.Version = reply.Version
			v.saw(v.view, ValuesOf(reply.Result))
		}
		then(reply)
	})
}

// Write makes a move's first attempt, and gives it up unless that tells its fate.
func (v *Visitor) Write(m *Move, then func(call.Reply)) {
	v.Unsettled = m
	v.Call(m.Request, func(reply call.Reply) {
		switch v.checkSaved(m, reply); {
		case reply.Err == nil:
			m.saved, v.Unsettled = reply.Saved == call.SavedYes, nil
			v.wrote(v.view, m)
		case !reply.Err.MaybeApplied:
			if m.refused, v.Unsettled = true, nil; m.seen {
				v.Failf("write %d of %s has been seen, but gets %v", m.Number, v.Group, reply.Err)
			}
		}
		then(reply)
	})
}

func (v *Visitor) checkSaved(m *Move, reply call.Reply) {
	if reply.Saved != call.SavedLocal {
		return
	}
	if v.Stats["local writes"]++; !m.Portable {
		v.Failf("write %d of %s isn't portable, but %s has taken it", m.Number, v.Group, reply.Node)
	}
}

// Settle sends the write that was given up.
func (v *Visitor) Settle(then func(call.Reply)) {
	m := v.Unsettled
	req := m.Request
	req.Order.GivenUp = true
	v.Call(req, func(reply call.Reply) {
		if v.checkSaved(m, reply); reply.Err == nil || reply.Err.Code == call.RequestExpired || reply.Err.Code == call.BadRequest && !v.Stamped {
			v.Stats["writes settled"]++
			if v.Unsettled = nil; !req.Order.CallOff && reply.Err == nil {
				v.inherit(map[*Move]bool{m: false})
			}
		}
		then(reply)
	})
}

func (v *Visitor) Flush(then func(call.Reply)) {
	v.Call(call.Request{Group: v.Group, Method: call.FlushMethod, Caller: v.Caller}, func(reply call.Reply) {
		if reply.Err == nil && session.NamesSheet(reply.Session) {
			v.Failf("a flush of %s leaves a sheet in its session", v.Group)
		}
		then(reply)
	})
}

func (v *Visitor) invent() *Move {
	arg := Argument{Key: "k" + strconv.Itoa(v.Rand.IntN(v.Keys)), Item: "other", Lat: Pick[int64](v.Rand, 0, 0, 600_000, 2000)}
	if v.Caller.ID != "" && v.Chance(0.9) {
		arg.Key, arg.Lat = v.Caller.ID, cmp.Or(arg.Lat, 600_000)
	}
	return v.Begin(Pick(v.Rand, "set", "set", "set", "set", "set", "set", "clear", "clear", "swap", "both"), arg)
}

// play makes one call after another, until the time of faults ends.
func (v *Visitor) play() {
	if v.Now >= v.Nemesis.Until {
		return
	}
	next := func(reply call.Reply) {
		if v.Chance(v.Roam / 4) {
			v.Entry = Pick(v.Rand, v.Machines...)
		}
		if reply.Err != nil && reply.Err.Code == call.SessionBehind && v.Chance(0.3) {
			v.Stats["sessions given up"]++
			v.StartAfresh(session.WithoutSheets(v.Token))
		}
		v.After(v.UpTo(min(v.Pause, 200*time.Millisecond)), v.play)
	}
	switch {
	case v.Chance(v.Reads / 2):
		v.Read(v.Chance(0.1), next)
	case v.Chance(0.01):
		v.Flush(next)
	case v.Unsettled != nil:
		v.Settle(next)
	default:
		v.insist(v.invent(), next)
	}
}

// insist sends a write, perhaps with a second attempt that comes late and is never answered. It calls again if the write is stale.
func (v *Visitor) insist(m *Move, then func(call.Reply)) {
	m.Timeout = Between(v.Rand, 200*time.Millisecond, 3*time.Second)
	if v.Chance(0.1) {
		req, entry := m.Request, Pick(v.Rand, v.Entry, Pick(v.Rand, v.Machines...))
		req.Session, v.Unsettled = v.Token, m
		v.After(Between(v.Rand, time.Millisecond, 3*time.Second), func() { v.Send(entry, req, func(call.Reply) {}) })
		then(call.Reply{})
		return
	}
	v.Write(m, func(reply call.Reply) {
		if reply.Err == nil || reply.Err.Code != call.StaleID || !m.refused {
			then(reply)
			return
		}
		if v.Stats["stale IDs"]++; m.Raise {
			v.Failf("write %d of %s is to be raised, but gets %v", m.Number, v.Group, reply.Err)
		}
		if stamp := time.UnixMilli(reply.Err.StampMs).Sub(Epoch); v.Caller.ID != "" && stamp < v.Now+10*time.Second {
			v.LastID = max(v.LastID, stamp)
		}
		again := v.invent()
		if again.Raise = v.Caller.ID == ""; again.Raise {
			again.Portable = false
		}
		v.Write(again, then)
	})
}

// outing is the visitors of a seed.
type outing struct {
	*World
	plazas   []*Plaza
	visitors []*Visitor
	deploys  int
	// What an operator may have done that drops sheets.
	migrated, imported bool
}

func (w *World) openPlaces(feeds *Follower) *outing {
	o := &outing{World: w, plazas: []*Plaza{w.NewPlaza("kept"), w.NewPlaza("imported")}}
	w.Demand("deploy", w.PlacesDeployment(0))
	if o.plazas[1].Imported = true; feeds != nil {
		feeds.KeepReading(places)
	}
	for _, t := range o.plazas {
		w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(t.Group, call.Causal, done) })
	}
	return o
}

// begin has the visitors play until the faults end.
func (o *outing) begin() {
	edges := o.AllOf(member.Edge)
	for i := range 2 + o.Players {
		v := o.plazas[i%4/3].NewVisitor(Pick(o.Rand, "", "player"+strconv.Itoa(i), "k"+strconv.Itoa(i)))
		v.Entry, v.Skew = Pick(o.Rand, edges[0], edges[0], Pick(o.Rand, o.Machines...)), Pick(o.Rand, 0, 0, o.UpTo(4*time.Second)-2*time.Second)
		o.visitors = append(o.visitors, v)
		v.play()
	}
	o.After(o.UpTo(2*time.Second), func() { o.cut(edges) })
	if o.Chance(0.4) {
		o.meddle(nil)
	} else if o.Chance(0.7) {
		o.After(o.UpTo(o.Nemesis.Until-o.Now), func() { Pick(o.Rand, o.Machines...).Operate(o.deploy(false), func(*call.Error) {}) })
	}
}

func (o *outing) cut(edges []*Machine) {
	if o.Now >= o.Nemesis.Until {
		return
	}
	m := Pick(o.Rand, edges[0], edges[0], Pick(o.Rand, edges...))
	o.Tracef("world", "FAULT a long cut at %s", m.Name)
	lift, lifted := o.Nemesis.cutOff(func(from, to *Machine) bool { return from == m || to == m }), false
	end := func() {
		if !lifted {
			lifted = true
			lift()
		}
	}
	o.Nemesis.undo = append(o.Nemesis.undo, end)
	o.After(2*time.Second+o.UpTo(4*time.Second), end)
	o.After(time.Second+o.UpTo(7*time.Second), func() { o.cut(edges) })
}

// deploy gives each release that doesn't migrate a module of its own, so that a run shows its version.
func (o *outing) deploy(migrates bool) func(*node.Node, func(*call.Error)) {
	if o.deploys++; migrates {
		o.migrated = true
		return o.PlacesDeployment(MigratingRelease)
	}
	return o.PlacesDeployment(MigratingRelease + o.deploys)
}

// meddle deploys, and takes one plaza back to an archive.
func (o *outing) meddle(saved []byte) {
	if o.Now >= o.Nemesis.Until {
		return
	}
	name, draw := o.plazas[1].Group, o.Rand.IntN(4)
	Pick(o.Rand, o.Machines...).Operate(func(at *node.Node, done func(*call.Error)) {
		switch {
		case draw == 0:
			o.deploy(o.Chance(0.3))(at, done)
		case draw == 1 && saved != nil:
			o.imported = true
			at.Import(name, saved, done)
		default:
			at.Export(name, func(archive []byte, err *call.Error) {
				saved = archive
				done(err)
			})
		}
	}, func(*call.Error) {})
	o.After(o.UpTo(2*time.Second), func() { o.meddle(saved) })
}

// conclude demands that every sheet is saved or its sessions told, and that all nodes agree.
func (o *outing) conclude() (groups []call.Group) {
	o.Pass(4 * time.Second) // for the late attempts
	// Before version.Fifth, no sheet has a list.
	harmless := !o.migrated && (o.deploys == 0 || !slices.Contains(o.Faults, "upgrade")) && !slices.ContainsFunc(o.Faults, func(name string) bool {
		return slices.Contains([]string{"wipe", "old disk", "damage", "remove", "unmount", "remove several", "long night", "step clock"}, name)
	})
	for _, v := range o.visitors {
		v.ComeHome()
		if excused := !harmless || o.WrongClocks || v.clashed || v.Imported && o.imported; v.Lost > 0 && !excused {
			o.Failf("a session of %s was lost, though no disk was, nothing was imported or migrated, and no request has met two releases", v.Group)
		} else if !excused && o.deploys > 0 {
			o.Stats["sessions that had to outlast deploys"]++
		}
	}
	for _, t := range o.plazas {
		t.MustAgree(slices.DeleteFunc(slices.Clone(o.visitors), func(v *Visitor) bool { return v.Plaza != t })...)
		groups = append(groups, t.Group)
	}
	return groups
}

// ComeHome settles and flushes a session in a healed cluster.
func (v *Visitor) ComeHome() {
	v.Await(ConvergeWithin, func() string {
		v.Entry = Pick(v.Rand, v.Machines...)
		if v.Unsettled != nil {
			return fmt.Sprintf("a write to %s isn't settled: %v", v.Group, Outcome(v.World, v.Settle).Err)
		}
		if err := Outcome(v.World, v.Flush).Err; err != nil {
			return fmt.Sprintf("a flush of %s fails: %v", v.Group, err)
		}
		return ""
	})
}

// MustAgree demands one state at every node, with all that was saved, and all that some sessions have flushed.
func (t *Plaza) MustAgree(flushed ...*Visitor) (agreed map[string]int) {
	t.Await(ConvergeWithin, func() string {
		for _, m := range t.Machines {
			if m.Process != nil && Ask(m.Process, (*node.Node).Status).Sheets > 0 {
				return m.Name + " keeps a sheet"
			}
		}
		for i, m := range t.Machines {
			reply := t.CallAt(m, call.Request{Group: t.Group, Method: "all", Argument: []byte("{}")})
			if i == 0 {
				agreed = ValuesOf(reply.Result)
			}
			if reply.Err != nil || !maps.Equal(agreed, ValuesOf(reply.Result)) {
				return fmt.Sprintf("%s has %.200s in %s, or %v, but another node has %v", m.Name, reply.Result, t.Group, reply.Err, agreed)
			}
		}
		return ""
	})
	all := newView()
	for _, m := range t.Moves {
		if m.saved && !t.Imported {
			all.past[m] = true
		}
	}
	t.saw(all, agreed)
	for _, v := range flushed {
		t.saw(v.view, agreed)
	}
	return agreed
}
