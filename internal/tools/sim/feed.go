package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/history"
)

// FedFrom is the first of the seeds in which every function has a feed, which a reader follows through the faults.
const FedFrom = 3 * TwoDisksFrom

// FedWithin is how long the changes of a group that has an owner may take.
const FedWithin = 90 * time.Second

// Warehouse is the name under which a follower reads a complete feed.
const Warehouse = "warehouse"

// A small feed's shard holds smallShard itself, and has room for several volumes.
const SmallShard, SmallFeed = 8 << 10, service.FeedShards * 4 * SmallShard

// withFeeds makes half of them complete, and so small that they fill, and move their changes to volumes.
func (p Plan) withFeeds(rng *rand.Rand) Plan {
	if rng.IntN(2) == 1 && !slices.Contains(p.Faults, "upgrade") { // the old release has no complete feeds
		p.FeedReaders, p.FeedShardBytes = []string{Warehouse}, SmallShard>>rng.IntN(4)
	}
	if !p.recovers { // whose groups are placed by hand
		p.Faults = append(p.Faults, "move")
	}
	p.Fed, p.meddles = true, true
	return p
}

// manifestOf gives a function a feed, if the plan has those.
func (p *Plan) manifestOf(export string) function.Manifest {
	manifest := Functions[export].Manifest()
	manifest.Feed, manifest.FeedReaders = p.Fed, p.FeedReaders
	return manifest
}

// followEnding has the feed of an ending's groups read, if they have one.
func (w *World) followEnding(groups ...call.Group) {
	if !w.Fed {
		return
	}
	if w.feeds == nil {
		w.feeds = w.Follow()
	}
	for _, g := range groups {
		w.feeds.KeepReading(g.Function)
	}
	w.feeds.ofEnding = append(w.feeds.ofEnding, groups...)
}

func (w *World) catchUpWithEnding() {
	if f := w.feeds; f != nil && len(f.ofEnding) > 0 {
		f.catchUpWith(f.ofEnding)
		f.Stats["feeds of endings"]++
		f.ofEnding = nil
	}
}

// Follower reads the feeds into the history.
type Follower struct {
	*World
	Cursors      map[string]string         // by function
	acknowledged map[string]bool           // likewise: a cursor, at some time
	Latest       map[string]service.Change // by FUNCTION/GROUP
	Meddled      []call.Group              // that an operator imports, patches and deletes, and whose calls are therefore not judged
	MayMiss      bool                      // a story has made a gap
	Away         bool                      // it reads nothing
	functions    []string
	ofEnding     []call.Group // the one that is being played
}

func (w *World) Follow() *Follower {
	f := &Follower{World: w, Cursors: map[string]string{}, acknowledged: map[string]bool{}, Latest: map[string]service.Change{}}
	for _, g := range w.Groups {
		f.KeepReading(g.Function)
	}
	return f
}

func (f *Follower) KeepReading(function string) {
	if !slices.Contains(f.functions, function) {
		f.functions = append(f.functions, function)
		if f.FeedShardBytes != 0 {
			f.SetFeed(function, service.FeedSettings{KeepSeconds: Pick[int64](f.Rand, 5, 3600), MaxBytes: SmallFeed / SmallShard * f.FeedShardBytes})
		}
		f.read(function, 0)
	}
}

func (w *World) SetFeed(function string, settings service.FeedSettings) {
	w.Demand("setting a feed", func(at *node.Node, done func(*call.Error)) {
		at.SetSetting(service.FeedSetting(function), Encode(settings), done)
	})
}

// AskFeed is a reader's request, which any regional may get. As a named reader it first acknowledges what it has, now and then.
func (f *Follower) AskFeed(function string, q service.FeedQuery, done func(service.ChangePage, *call.Error)) {
	var page service.ChangePage
	Pick(f.Rand, f.Machines...).NearestRegional().Operate(func(at *node.Node, done func(*call.Error)) {
		if q.As != "" && q.Cursor != "" && f.Chance(0.5) {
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

func (f *Follower) noteFullFeeds() {
	for _, m := range f.Machines {
		if m.Kind == member.Regional && m.Process != nil && slices.ContainsFunc(Ask(m.Process, (*node.Node).Status).FeedHolds, func(h service.FeedHold) bool { return h.Percent == 100 }) {
			f.Stats["full feeds"]++
		}
	}
}

// read asks ever more seldom while it gets nothing.
func (f *Follower) read(function string, idle time.Duration) {
	if f.Away {
		f.noteFullFeeds()
		f.After(time.Second, func() { f.read(function, 0) })
		return
	}
	q := service.FeedQuery{Cursor: f.Cursors[function], AcceptGap: f.MayMiss}
	if len(f.FeedReaders) > 0 {
		if q.As = Warehouse; f.acknowledged[function] && f.Chance(0.05) { // as after a crash
			q.Cursor = ""
		}
	}
	f.AskFeed(function, q, func(page service.ChangePage, err *call.Error) {
		if err != nil && err.Code == call.FeedGap {
			f.Failf("the feed of %s stops its reader: %v", function, err)
		}
		if f.Take(function, page); len(page.Changes) > 0 {
			idle = 0
		}
		pause := Between(f.Rand, 100*time.Millisecond, time.Second) + min(idle/8, 20*time.Second)
		if page.More {
			pause = 10 * time.Millisecond
		}
		f.After(pause, func() { f.read(function, idle+pause) })
	})
}

func (f *Follower) Take(function string, page service.ChangePage) {
	f.Cursors[function] = cmp.Or(page.Cursor, f.Cursors[function])
	for _, c := range page.Changes {
		change := &history.Change{Function: function, Change: c}
		f.Tracef("follower", "reads %.300s", Encode(change))
		f.Records = append(f.Records, history.Record{Change: change})
		if c.Version <= f.Latest[change.Name()].Version {
			f.Stats["fed repeats"]++
			continue
		}
		f.Latest[change.Name()] = c
		f.checkPut(c)
		if kind, _, _ := strings.Cut(c.Caller, ":"); strings.HasPrefix(c.Method, "$") {
			f.Stats["fed "+c.Method]++
		} else if kind != "" {
			f.Stats["fed calls by "+kind]++
		}
		if c.Gap {
			f.Stats["fed gaps"]++
			page.Gap = true
		}
	}
	if page.Gap && !f.MayMiss {
		f.Failf("the feed of %s has a gap", function)
	}
}

// checkPut finds a wrong value that a later write would hide from a dump.
func (f *Follower) checkPut(c service.Change) {
	if c.Method != "put" || len(c.Keys) != 2 || c.Keys[1].Key != tagKey {
		return
	}
	if got, want := string(*c.Keys[0].Value), f.puts[tagIn([]byte(*c.Keys[1].Value))]; got != want {
		f.Failf("version %d of %s has put %.20q, but the feed says %.20q", c.Version, c.Group, want, got)
	}
}

// meddle has an operator work on groups of each level while the faults last. Their function migrates at each deploy.
func (f *Follower) meddle() {
	release := 0
	f.Demand("deploy", f.Deployment(meddledFunction, release))
	f.KeepReading(meddledFunction)
	for level := call.Strict; level <= call.Causal; level++ {
		g := call.Group{Function: meddledFunction, Name: level.String()}
		f.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
		f.Meddled = append(f.Meddled, g)
	}
	if len(f.FeedReaders) > 0 {
		f.Away = true
		f.After(f.UpTo(2*f.Length), func() { f.Away = false })
	}
	until, saved := f.Now+f.Length, map[call.Group][]byte{}
	var act func()
	act = func() {
		g, draw := Pick(f.Rand, f.Meddled...), f.Rand.IntN(40)
		Pick(f.Rand, f.Machines...).Operate(func(at *node.Node, done func(*call.Error)) {
			switch {
			case draw == 0:
				at.Delete(g, done)
			case draw == 1:
				release++
				f.Deployment(meddledFunction, release%2)(at, done)
			case draw < 5 && saved[g] != nil:
				at.Import(g, saved[g], done)
			case draw < 10:
				at.Export(g, func(archive []byte, err *call.Error) {
					if saved[g] = archive; err == nil {
						f.Patch(at, g, archive, done)
					} else {
						done(err)
					}
				})
			default:
				arg := Argument{Key: strconv.Itoa(f.Rand.IntN(3)), N: 1, Value: new(strconv.Itoa(draw) + strings.Repeat(".", draw%2*600)), Tag: f.Unique()}
				req := call.Request{Group: g, Method: Pick(f.Rand, "put", "add", "bump", "delete"), Argument: Encode(arg)}
				at.Call(req, func(reply call.Reply) { done(reply.Err) })
			}
		}, func(*call.Error) {})
		if f.Now < until {
			f.After(f.UpTo(200*time.Millisecond), act)
		}
	}
	act()
}

// Patch drops a key of an archive, and adds another.
func (f *Follower) Patch(at *node.Node, g call.Group, exported []byte, done func(*call.Error)) {
	archive, _ := state.ParseArchive(exported)
	contents := archive.Contents(time.Time{})
	contents.Keys = append(contents.Keys[min(1, len(contents.Keys)):], service.Key{Key: service.Text("c/patch" + strconv.Itoa(f.Unique())), Count: new(int64(7))})
	patch, _ := state.EncodePatch(&contents, contents.Version)
	at.Patch(g, patch, func(patched service.Patched, err *call.Error) {
		if err == nil && patched != (service.Patched{Version: contents.Version + 1, Set: 1, Deleted: min(1, len(archive.Contents(time.Time{}).Keys))}) {
			f.Failf("a patch of %s at version %d gives %+v", g, contents.Version, patched)
		}
		done(err)
	})
}

const meddledFunction = "meddled"

func init() {
	kv := Functions["kv"]
	Functions[meddledFunction] = Native{call.Strict, "", map[string]Method{
		"put": kv.Methods["put"], "add": kv.Methods["add"], "bump": kv.Methods["bump"], "delete": kv.Methods["delete"],
		"$migrate": {true, func(c *Invocation) Object { return Object{"migrations": c.Add("migrations", 1)} }},
	}}
}

// CatchUp dumps every group, and demands that its feed comes that far and agrees.
func (f *Follower) CatchUp(others ...call.Group) {
	groups := slices.Concat(f.Meddled, others)
	for _, g := range f.Groups {
		groups = append(groups, g.Group)
	}
	f.catchUpWith(groups)
}

func (f *Follower) catchUpWith(groups []call.Group) {
	for _, g := range groups {
		dump := f.dump(g)
		f.Await(FedWithin, func() string {
			if last := f.Latest[dump.Name]; last.Version < dump.Version || dump.Deleted && last.Method != state.DeleteMethod {
				return fmt.Sprintf("the feed has %s up to version %d, but it is at %d, or deleted: %v", g, last.Version, dump.Version, dump.Deleted)
			}
			return ""
		})
		f.Records = append(f.Records, history.Record{Dump: dump})
	}
	if report := f.Judge(); !report.Passed() {
		f.Failf("%s", report.Findings[0])
	}
}

// lastFed gives each key that a group has ever had, as the feed last showed it.
func (f *Follower) lastFed(g call.Group) []service.Key {
	keys, version := map[service.Text]service.Key{}, uint64(0)
	for _, r := range f.Records {
		if c := r.Change; c != nil && c.Name() == g.String() && c.Version > version {
			version = c.Version
			for _, k := range c.Keys {
				keys[k.Key] = k
			}
		}
	}
	return slices.Collect(maps.Values(keys))
}

func (f *Follower) dump(g call.Group) *history.Dump {
	dump := &history.Dump{Name: g.String()}
	f.Demand("dump", func(at *node.Node, done func(*call.Error)) {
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
