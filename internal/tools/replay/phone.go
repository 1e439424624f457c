package replay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

// phone is one player's app, and the radio between it and its cell. It may share sockets with others, but no knowledge.
type phone struct {
	app   atomic.Pointer[app] // nil while it is closed
	token string              // its player's, if it has its own sockets
	run   *run
	lane  *lane
	cell  atomic.Int32
	radio atomic.Int64 // the round trip, drawn afresh for each timed call; zero before the clock starts
	// newCell says that it has made no call since it changed cells.
	newCell atomic.Bool

	busy    atomic.Int32           // with so many calls
	inbox   []*message             // what came while it had none; under its air's lock
	last    []lastSent             // by way; under its air's lock
	called  atomic.Int64           // when it last made one
	held    atomic.Int64           // how long after its call began the last answered attempt was sent
	acting  atomic.Int64           // one more than the time as of which it is acting, or zero
	calling atomic.Pointer[result] // the call that it is starting

	recording  atomic.Pointer[batch] // that has its last attempt to be recorded
	unrecorded int                   // its messages that its air holds for that, under the lock for transmitting
}

// app is a phone's clients, from one launch.
type app struct {
	// The server makes the calls that no player may. It stands beside the player, so that all calls have the same way to go.
	player, server *client.Client // the same, unless the phone has its own sockets
	pool           *client.Pool   // of those
	calls          atomic.Int32   // timed, and under way
}

func (r *run) newPhone(cell int) *phone {
	p := r.lanes[0].newPhone(cell)
	p.launch()
	return p
}

func (l *lane) newPhone(cell int) *phone {
	p := &phone{run: l.run, lane: l}
	p.called.Store(math.MinInt64)
	p.cell.Store(int32(cell))
	l.run.phones = append(l.run.phones, p)
	return p
}

func (p *phone) launch() {
	if p.app.Store(p.newApp(p.token)); p.lane.air.Load() != nil { // seeding asks for them at its own pace
		p.tradeNames()
	}
}

// tradeNames has the app keep spare names for its trades, and gives them. The app must be open.
func (p *phone) tradeNames() *client.Names {
	return p.app.Load().server.Names(p.run.function("kv"), p.run.id+"-trade")
}

func (p *phone) newApp(token string) *app {
	a := &app{server: p.newClient(p.run.pool, p.run.dialer)}
	if a.player = a.server; token != "" {
		own := p.run.phonesDialer()
		own.phone = p
		a.pool = client.NewPool(p.run.access(token, own))
		a.player = p.newClient(a.pool, own)
	}
	return a
}

// quit closes the app once its calls have ended.
func (p *phone) quit() {
	a := p.app.Swap(nil)
	if a == nil {
		return
	}
	p.run.quitting.Go(a.close)
}

func (a *app) close() {
	for a.calls.Load() > 0 {
		time.Sleep(pollEvery)
	}
	// A write that is still only at a cut-off site spreads from there, and the check holds it to that.
	_, _ = a.player.Close(), a.server.Close()
	if a.pool != nil {
		a.pool.Close()
	}
}

func (p *phone) newClient(pool *client.Pool, d *dialer) *client.Client {
	r := p.run
	// Parts count their sessions apart, as a history's must be unique.
	session := r.sessions.Add(1)*uint64(r.Part.Of) + uint64(r.Part.Index)
	return pool.NewClient(client.Options{
		Entries: r.net.entries[p.cell.Load()],
		Carry:   func(entry string, toEntry bool, arrive func()) { p.carry(d, way{r.net.index[entry], toEntry}, arrive) },
		Reached: p.reached,
		OnSend:  func(a client.Attempt) { r.recorder.sending(p, session, a) },
		OnAttempt: func(a client.Attempt) {
			p.held.Store(int64(a.Sent.Sub(a.Began)))
			r.recorder.attempt(session, a)
		},
	})
}

// caller gives the client that may call a method. With no method, it gives the one that uses the group most.
func (a *app) caller(group call.Group, method string) *client.Client {
	if group.Function == "kv" || method == "grant" || method == "stock" {
		return a.server
	}
	return a.player
}

func (p *phone) follow(group call.Group) {
	if a := p.app.Load(); a != nil {
		caller := a.caller(group, "")
		if caller.Follow(group.Function, group.Name); isPresence(group) {
			caller.GiveUpWhenBehind(group.Function, group.Name)
		}
	}
}

func (p *phone) forget(group call.Group) {
	if a := p.app.Load(); a != nil {
		a.caller(group, "").Forget(group.Function, group.Name)
	}
}

// actAt has the phone do something as of a time that has just passed.
func (p *phone) actAt(at time.Duration, act func()) {
	p.acting.Store(int64(at) + 1)
	act()
	p.acting.Store(0)
}

func (p *phone) now(a *air) time.Duration {
	if at := p.acting.Load(); at != 0 {
		return time.Duration(at - 1)
	}
	return a.now()
}

// carry takes a message between the phone and an entry: by radio to its cell, and a hop from there.
func (p *phone) carry(d *dialer, w way, arrive func()) {
	r, air := p.run, p.lane.air.Load()
	if air == nil {
		if w.toEntry {
			p.recording.Load().await()
		}
		arrive()
		return
	}
	hop := r.net.roundTrips[p.cell.Load()][w.entry]
	if hop > 0 {
		hop += rand.N(r.city.Jitter() + 1)
	}
	m := &message{due: (cmp.Or(time.Duration(p.radio.Load()), r.Radio) + hop) / 2, phone: p, way: w, arrive: arrive}
	if w.toEntry {
		// News that it has taken in late must not send a call again from before that was made.
		m.due, m.call = m.due+max(p.now(air), time.Duration(p.called.Load())), p.calling.Load()
		m.recording = p.recording.Load()
	} else {
		now := time.Now()
		m.due += now.Sub(air.start) - d.waited(w.entry, now)
	}
	air.carry(m, w.toEntry)
}

// reached reports whether carry would have brought a message by the phone's time, whatever jitter it drew.
func (p *phone) reached(entry string, left time.Time) bool {
	r, air := p.run, p.lane.air.Load()
	if air == nil {
		return true
	}
	trip := cmp.Or(time.Duration(p.radio.Load()), r.Radio) + r.net.roundTrips[p.cell.Load()][r.net.index[entry]] + r.city.Jitter()
	return left.Sub(air.start)+trip/2 <= p.now(air)
}

func (p *phone) attach(cell int) {
	if a := p.app.Load(); a != nil && int(p.cell.Load()) != cell {
		p.cell.Store(int32(cell))
		p.newCell.Store(true)
		if a.player.SetEntries(p.run.net.entries[cell]...); a.server != a.player {
			a.server.SetEntries(p.run.net.entries[cell]...)
		}
	}
}

// drawRadio picks a round trip from the log-normal law with the configured median and p99.
func (r *run) drawRadio(radios *rand.Rand) time.Duration {
	if r.RadioP99 == r.Radio || r.Radio == 0 {
		return r.Radio
	}
	const z99 = 2.3263
	return time.Duration(float64(r.Radio) * math.Pow(float64(r.RadioP99)/float64(r.Radio), radios.NormFloat64()/z99))
}
