package main

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// kinds are the groups that clients use, each name still lacking its end.
var kinds = []group{
	{"kv/strict", "strict"}, {"kv/register", "strict"}, {"inventory/bag", "strict"},
	{"kv/bounded", "bounded"}, {"score/team", "bounded"},
	{"kv/causal", "causal"}, {"presence/square", "causal"},
	{"kv/register-large", "strict"},
}

func (g group) named(end ...any) group { return group{g.name + "-" + fmt.Sprint(end...), g.level} }

// A run plays clients and faults against one cluster.
type run struct {
	name            string
	cluster         *cluster
	everyone        []string
	began           time.Time
	random          *rand.Rand // for the faults
	clients, writes atomic.Int64
	over            atomic.Bool
	idle            []group  // written at the start, and then left alone but for trials
	mintings        sync.Map // by the group whose name is the prefix
	tried           sync.Map // the IDs of writes

	lock   sync.Mutex
	record record
	groups []group // those known to exist
	listed map[group]bool
}

func newRun(name string, c *cluster) *run {
	r := &run{name: name, cluster: c, everyone: c.names(anyNode), began: time.Now(), listed: map[group]bool{}}
	r.record.Reached = map[string]int{}
	r.random = r.source(0)
	return r
}

func (r *run) now() moment { return time.Since(r.began) }

func (r *run) source(stream int) *rand.Rand {
	h := fnv.New64()
	_, _ = fmt.Fprint(h, r.name, stream)
	return rand.New(rand.NewPCG(*seed, h.Sum64()))
}

func (r *run) try(p promise, met bool, format string, args ...any) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.record.Trials = append(r.record.Trials, trial{p, fmt.Sprintf("at %.1f s, ", r.now().Seconds()) + fmt.Sprintf(format, args...), met})
}

func (r *run) exists(g group) {
	r.lock.Lock()
	defer r.lock.Unlock()
	if !r.listed[g] {
		r.groups, r.listed[g] = append(r.groups, g), true
	}
}

func (r *run) known() []group {
	r.lock.Lock()
	defer r.lock.Unlock()
	return slices.Clone(r.groups)
}

// each visits the items side by side.
func each[T any](items []T, visit func(T)) {
	var visits sync.WaitGroup
	for _, item := range items {
		visits.Go(func() { visit(item) })
	}
	visits.Wait()
}

func (r *run) play(length time.Duration) error {
	r.sow()
	large := kinds[len(kinds)-1].named("hot")
	r.loadBallast(large)
	var load sync.WaitGroup
	var b *books
	if cities[r.name].books {
		var err error
		bank := r.openBank()
		defer bank.Close()
		if b, err = r.openBooks(bank); err != nil {
			return err
		}
		defer each(b.writers, func(w *writer) { w.driver.stop() })
		b.start(&load)
	}
	if load.Go(r.followPaths); !cities[r.name].quiet {
		r.startClients(&load)
	}
	saved := &backup{run: r}
	crowded := cities[r.name].crowd > 0
	if crowded {
		load.Go(saved.repeat)
	}
	err := r.strike(length)
	healed := r.now()
	r.over.Store(true)
	load.Wait()
	if err == nil {
		r.readFinally(healed)
		r.weighBallast(large)
	}
	if err == nil && crowded {
		err = saved.verify()
	}
	if err == nil && b != nil {
		err = b.close()
	}
	return err
}

func (r *run) startClients(load *sync.WaitGroup) {
	start := func(i int, work func(*client)) {
		c := r.newClient(pick(r.random, r.everyone))
		c.socket = i%2 == 1
		load.Go(func() { work(c) })
	}
	for _, kind := range kinds {
		for i := range 6 {
			start(i, func(c *client) { c.work(kind, i >= 4) })
		}
	}
	for i := range min(crowdClients, cities[r.name].crowd) {
		start(i, func(c *client) { c.wander(cities[r.name].crowd / crowdClients) })
	}
	start(0, (*client).moveGroups)
}

// sow makes the idle groups, some at each node.
func (r *run) sow() {
	for i := range 28 {
		r.idle = append(r.idle, kinds[i%len(kinds)].named("idle", i))
	}
	for i, kind := range kinds {
		r.idle = append(r.idle, r.mint(pick(r.random, r.everyone), kind.named("idle-minted", i)))
	}
	each(r.idle, func(g group) {
		c := r.newClient(r.everyone[slices.Index(r.idle, g)%len(r.everyone)])
		created := c.do(c.create(g), 5*time.Second)
		r.try(answers, created.ok(), "a call right after cluster.json appeared: %v", created)
		if created.ok() {
			r.exists(g)
			c.do(c.write(g), 5*time.Second)
		}
	})
}

// work keeps one client busy: with one group for the whole run or, if it is restless, with a new one every few seconds.
func (c *client) work(kind group, restless bool) {
	var acknowledged []*call
	created := map[group]bool{}
	for !c.over.Load() {
		time.Sleep(time.Duration(c.random.IntN(250)) * time.Millisecond)
		g := kind.named("hot")
		if restless {
			g = c.ofPeriod(kind, int(c.now()/(7*time.Second)))
		}
		if c.random.IntN(25) == 0 {
			c.entry = pick(c.random, c.everyone)
		}
		for len(acknowledged) > 0 && c.now()-acknowledged[0].Start > 75*time.Second {
			acknowledged = acknowledged[1:]
		}
		var done *call
		switch roll := c.random.IntN(100); {
		case !created[g] && functionOf(g.name) == "kv" && g.level != "strict":
			done = c.persist(c.create(g))
		case roll < 50:
			done = c.persist(c.read(g))
			c.lastRead = done.Result.Value
		case roll < 58 && len(acknowledged) > 0:
			c.repeat(pick(c.random, acknowledged))
			continue
		default:
			if done = c.submit(c.write(g)); done.ok() && done.ID != "" {
				acknowledged = append(acknowledged, done)
			}
		}
		if done.ok() && !created[g] {
			created[g] = true
			c.exists(g)
		}
	}
}

// submit sends a write in one of the ways that real clients do.
func (c *client) submit(w call) *call {
	// Each write that is left in doubt doubles the search for a linearization, so only the other groups get them.
	mayGiveUp := !searched(w.Group)
	switch roll := c.random.IntN(100); {
	case roll < 10: // to two entries at once
		var twin sync.WaitGroup
		defer twin.Wait()
		other, entry, session := w, pick(c.random, c.everyone), c.sessions[w.Group]
		other.Client = 0 // its reply's session is dropped
		twin.Go(func() { c.exchange(other, entry, session, time.Second) })
	case roll < 15 && mayGiveUp:
		w.ID = ""
		return c.do(w, time.Second)
	case roll < 25: // in a hurry
		if done := c.do(w, time.Duration(1+c.random.IntN(20))*time.Millisecond); done.ok() || mayGiveUp {
			return done
		}
	}
	return c.persist(w)
}

// persist repeats a call until it has an outcome, mostly at other entries. It gives up some that surely did nothing.
func (c *client) persist(request call) *call {
	for inDoubt := false; ; time.Sleep(100 * time.Millisecond) {
		done := c.do(request, time.Second)
		inDoubt = inDoubt || request.Write != 0 && done.Applied != "no"
		if done.ok() || done.Status/100 == 4 && done.Status != 429 || c.over.Load() {
			return done
		}
		if c.random.IntN(4) > 0 {
			c.entry = pick(c.random, c.everyone)
		}
		if !inDoubt && c.random.IntN(2) == 0 {
			return done
		}
	}
}

// repeat sends an acknowledged write again, or its ID with another argument, or on a read.
func (c *client) repeat(old *call) {
	again := call{Client: c.number, Group: old.Group, Level: old.Level, Method: old.Method, Argument: old.Argument, Write: old.Write, ID: old.ID}
	if !old.portable() && c.random.IntN(4) == 0 { // a site may know nothing of a portable one
		again.Misused, again.Argument.Key, again.Argument.N = true, "misused", 1000
		if c.random.IntN(2) == 0 && c.now()-old.Start < 50*time.Second { // a read may use an ID that is forgotten
			again.Method = c.read(group{old.Group, old.Level}).Method
		}
	}
	c.do(again, time.Second)
}

func (c *client) moveGroups() {
	for !c.over.Load() {
		time.Sleep(time.Duration(c.random.IntN(400)) * time.Millisecond)
		groups := slices.DeleteFunc(c.known(), func(g group) bool { return slices.Contains(c.idle, g) })
		if c.random.IntN(2) == 0 {
			groups = slices.DeleteFunc(groups, func(g group) bool { return !strings.HasSuffix(g.name, "-hot") })
		}
		if len(groups) > 0 {
			g := pick(c.random, groups)
			c.entry = pick(c.random, c.everyone)
			c.do(call{Group: g.name, Level: g.level, Method: "move", Argument: argument{Value: pick(c.random, c.everyone)}}, time.Second)
		}
	}
}

// readFinally reads every group at every node. It does so again until the checker is content, or the 30 s for converging are up.
func (r *run) readFinally(healed moment) {
	time.Sleep(bound)
	byGroup := map[string][]*call{}
	for _, c := range r.record.Calls {
		byGroup[c.Group] = append(byGroup[c.Group], c)
	}
	turns := make(chan struct{}, 16)
	each(r.known(), func(g group) {
		for {
			turns <- struct{}{}
			last := r.now() > healed+30*time.Second
			var round []*call
			for _, entry := range r.everyone {
				c := r.newClient(entry)
				done := c.insist(c.read(g), 5*time.Second)
				done.Final = true
				round = append(round, done)
			}
			<-turns
			found := findings{}
			if g.level == "causal" {
				newHistory(append(byGroup[g.name], round...), r.record.Faults).checkCausal(found)
			}
			if last || found[converges] == nil && alike(round) {
				return
			}
			for _, c := range round {
				c.Final = false
			}
			time.Sleep(time.Second)
		}
	})
	r.try(answers, len(r.known()) > len(r.idle), "groups were made under load")
}

func alike(reads []*call) bool {
	return !slices.ContainsFunc(reads, func(c *call) bool { return !c.ok() || !reflect.DeepEqual(c.Result, reads[0].Result) })
}
