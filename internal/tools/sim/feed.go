package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/history"
)

// FedFrom is the first of the seeds in which every function has a feed, which a reader follows through the faults.
const FedFrom = 3 * TwoDisksFrom

// fedWithin is how long the changes of a group that has an owner may take.
const fedWithin = 90 * time.Second

// warehouse is the name under which a follower reads a complete feed.
const warehouse = "warehouse"

// A small feed's shard holds smallShard itself, and has room for several volumes.
const smallShard, smallFeed = 8 << 10, service.FeedShards * 4 * smallShard

// withFeeds begins at the latest cluster version, since no earlier one has them.
// In every other seed they are complete, and so small that they fill, and move their changes to volumes.
func (p plan) withFeeds(seed uint64) plan {
	if seed%2 == 1 {
		p.feedReaders, p.feedShardBytes = []string{warehouse}, smallShard>>(seed%8/2)
	}
	p.fed, p.faults = true, append(slices.DeleteFunc(p.faults, func(name string) bool { return name == "upgrade" }), "move")
	return p
}

// follower reads the feeds into the history.
type follower struct {
	*world
	cursors      map[string]string         // by function
	acknowledged map[string]bool           // likewise: a cursor, at some time
	latest       map[string]service.Change // by FUNCTION/GROUP
	meddled      []call.Group              // that an operator imports, patches and deletes, and whose calls are therefore not judged
	mayMiss      bool                      // a story has made a gap
	away         bool                      // it reads nothing
	functions    []string
}

func (w *world) follow() *follower {
	f := &follower{world: w, cursors: map[string]string{}, acknowledged: map[string]bool{}, latest: map[string]service.Change{}}
	for _, g := range w.groups {
		f.keepReading(g.Function)
	}
	return f
}

func (f *follower) keepReading(function string) {
	if !slices.Contains(f.functions, function) {
		f.functions = append(f.functions, function)
		if f.feedShardBytes != 0 {
			f.setFeed(function, service.FeedSettings{KeepSeconds: pick[int64](f.rand, 5, 3600), MaxBytes: smallFeed / smallShard * f.feedShardBytes})
		}
		f.read(function, 0)
	}
}

func (w *world) setFeed(function string, settings service.FeedSettings) {
	w.demand("setting a feed", func(at *node.Node, done func(*call.Error)) {
		at.SetSetting(service.FeedSetting(function), encode(settings), done)
	})
}

// askFeed is a reader's request, which any regional may get. As a named reader it first acknowledges what it has, now and then.
func (f *follower) askFeed(function string, q service.FeedQuery, done func(service.ChangePage, *call.Error)) {
	var page service.ChangePage
	pick(f.rand, f.machines...).nearestRegional().operate(func(at *node.Node, done func(*call.Error)) {
		if q.As != "" && q.Cursor != "" && f.chance(0.5) {
			at.AcknowledgeFeed(function, q.As, q.Cursor, func(err *call.Error) { f.acknowledged[function] = f.acknowledged[function] || err == nil })
		}
		at.ReadFeed(function, q, func(decode service.PageDecoder, err *call.Error) {
			if err == nil {
				page, err = decode()
			}
			done(err)
		})
	}, func(err *call.Error) { done(page, err) })
}

func (f *follower) noteFullFeeds() {
	for _, m := range f.machines {
		if m.Kind == member.Regional && m.process != nil && slices.ContainsFunc(ask(m.process, (*node.Node).Status).FeedHolds, func(h service.FeedHold) bool { return h.Percent == 100 }) {
			f.stats["full feeds"]++
		}
	}
}

// read asks ever more seldom while it gets nothing.
func (f *follower) read(function string, idle time.Duration) {
	if f.away {
		f.noteFullFeeds()
		f.after(time.Second, func() { f.read(function, 0) })
		return
	}
	q := service.FeedQuery{Cursor: f.cursors[function], AcceptGap: f.mayMiss}
	if len(f.feedReaders) > 0 {
		if q.As = warehouse; f.acknowledged[function] && f.chance(0.05) { // as after a crash
			q.Cursor = ""
		}
	}
	f.askFeed(function, q, func(page service.ChangePage, err *call.Error) {
		if err != nil && err.Code == call.FeedGap {
			f.failf("the feed of %s stops its reader: %v", function, err)
		}
		if f.take(function, page); len(page.Changes) > 0 {
			idle = 0
		}
		pause := between(f.rand, 100*time.Millisecond, time.Second) + min(idle/8, 20*time.Second)
		if page.More {
			pause = 10 * time.Millisecond
		}
		f.after(pause, func() { f.read(function, idle+pause) })
	})
}

func (f *follower) take(function string, page service.ChangePage) {
	f.cursors[function] = cmp.Or(page.Cursor, f.cursors[function])
	for _, c := range page.Changes {
		change := &history.Change{Function: function, Change: c}
		f.tracef("follower", "reads %.300s", encode(change))
		f.records = append(f.records, history.Record{Change: change})
		if c.Version <= f.latest[change.Name()].Version {
			f.stats["fed repeats"]++
			continue
		}
		f.latest[change.Name()] = c
		f.checkPut(c)
		if kind, _, _ := strings.Cut(c.Caller, ":"); strings.HasPrefix(c.Method, "$") {
			f.stats["fed "+c.Method]++
		} else if kind != "" {
			f.stats["fed calls by "+kind]++
		}
		if c.Gap {
			f.stats["fed gaps"]++
			page.Gap = true
		}
	}
	if page.Gap && !f.mayMiss {
		f.failf("the feed of %s has a gap", function)
	}
}

// checkPut finds a wrong value that a later write would hide from a dump.
func (f *follower) checkPut(c service.Change) {
	if c.Method != "put" || len(c.Keys) != 2 || c.Keys[1].Key != tagKey {
		return
	}
	if got, want := string(*c.Keys[0].Value), f.puts[tagIn([]byte(*c.Keys[1].Value))]; got != want {
		f.failf("version %d of %s has put %.20q, but the feed says %.20q", c.Version, c.Group, want, got)
	}
}

// meddle has an operator work on groups of each level while the faults last. Their function migrates at each deploy.
func (f *follower) meddle() {
	release := 0
	f.demand("deploy", f.deployment(meddledFunction, release))
	f.keepReading(meddledFunction)
	for level := call.Strict; level <= call.Causal; level++ {
		g := call.Group{Function: meddledFunction, Name: level.String()}
		f.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
		f.meddled = append(f.meddled, g)
	}
	if len(f.feedReaders) > 0 {
		f.away = true
		f.after(f.upTo(2*f.length), func() { f.away = false })
	}
	until, saved := f.now+f.length, map[call.Group][]byte{}
	var act func()
	act = func() {
		g, draw := pick(f.rand, f.meddled...), f.rand.IntN(40)
		pick(f.rand, f.machines...).operate(func(at *node.Node, done func(*call.Error)) {
			switch {
			case draw == 0:
				at.Delete(g, done)
			case draw == 1:
				release++
				f.deployment(meddledFunction, release%2)(at, done)
			case draw < 5 && saved[g] != nil:
				at.Import(g, saved[g], done)
			case draw < 10:
				at.Export(g, func(archive []byte, err *call.Error) {
					if saved[g] = archive; err == nil {
						f.patch(at, g, archive, done)
					} else {
						done(err)
					}
				})
			default:
				arg := argument{Key: strconv.Itoa(f.rand.IntN(3)), N: 1, Value: new(strconv.Itoa(draw) + strings.Repeat(".", draw%2*600)), Tag: f.unique()}
				req := call.Request{Group: g, Method: pick(f.rand, "put", "add", "bump", "delete"), Argument: encode(arg)}
				at.Call(req, func(reply call.Reply) { done(reply.Err) })
			}
		}, func(*call.Error) {})
		if f.now < until {
			f.after(f.upTo(200*time.Millisecond), act)
		}
	}
	act()
}

// patch drops a key of an archive, and adds another.
func (f *follower) patch(at *node.Node, g call.Group, exported []byte, done func(*call.Error)) {
	archive, _ := state.ParseArchive(exported)
	contents := archive.Contents(time.Time{})
	contents.Keys = append(contents.Keys[min(1, len(contents.Keys)):], service.Key{Key: service.Text("c/patch" + strconv.Itoa(f.unique())), Count: new(int64(7))})
	patch, _ := state.EncodePatch(&contents, contents.Version)
	at.Patch(g, patch, func(patched service.Patched, err *call.Error) {
		if err == nil && patched != (service.Patched{Version: contents.Version + 1, Set: 1, Deleted: min(1, len(archive.Contents(time.Time{}).Keys))}) {
			f.failf("a patch of %s at version %d gives %+v", g, contents.Version, patched)
		}
		done(err)
	})
}

const meddledFunction = "meddled"

func init() {
	kv := functions["kv"]
	functions[meddledFunction] = native{call.Strict, "", map[string]method{
		"put": kv.methods["put"], "add": kv.methods["add"], "bump": kv.methods["bump"], "delete": kv.methods["delete"],
		"$migrate": {true, func(c *invocation) object { return object{"migrations": c.add("migrations", 1)} }},
	}}
}

// catchUp dumps every group, and demands that its feed comes that far and agrees.
func (f *follower) catchUp(others ...call.Group) {
	groups := slices.Concat(f.meddled, others)
	for _, g := range f.groups {
		groups = append(groups, g.Group)
	}
	for _, g := range groups {
		dump := f.dump(g)
		f.await(fedWithin, func() string {
			if last := f.latest[dump.Name]; last.Version < dump.Version || dump.Deleted && last.Method != state.DeleteMethod {
				return fmt.Sprintf("the feed has %s up to version %d, but it is at %d, or deleted: %v", g, last.Version, dump.Version, dump.Deleted)
			}
			return ""
		})
		f.records = append(f.records, history.Record{Dump: dump})
	}
	if report := f.judge(); !report.Passed() {
		f.failf("%s", report.Findings[0])
	}
}

// lastFed gives each key that a group has ever had, as the feed last showed it.
func (f *follower) lastFed(g call.Group) []service.Key {
	keys, version := map[service.Text]service.Key{}, uint64(0)
	for _, r := range f.records {
		if c := r.Change; c != nil && c.Name() == g.String() && c.Version > version {
			version = c.Version
			for _, k := range c.Keys {
				keys[k.Key] = k
			}
		}
	}
	return slices.Collect(maps.Values(keys))
}

func (f *follower) dump(g call.Group) *history.Dump {
	dump := &history.Dump{Name: g.String()}
	f.demand("dump", func(at *node.Node, done func(*call.Error)) {
		var whole []byte
		var take func([]byte, *call.Error)
		take = func(part []byte, err *call.Error) {
			switch {
			case err != nil && err.Code == call.NotFound:
				dump.Deleted = true
				done(nil)
			case err != nil:
				done(err)
			case part != nil:
				whole = append(whole, part...)
				at.ContinueExport(g, part, take)
			default:
				archive, _ := state.ParseArchive(whole)
				dump.Contents = archive.Contents(time.Time{})
				done(nil)
			}
		}
		at.Export(g, take)
	})
	return dump
}
