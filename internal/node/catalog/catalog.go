// Package catalog is what every node knows of the cluster: its members, its functions and its settings.
//
// The root group holds the truth (root.go). Each node keeps a copy on its disk, and every frame names the sender's version,
// so a node that is behind asks whoever it last heard from. News spreads with the heartbeats, at no cost to the root.
// An edge may change only its own entries (edges.go), and pass on only what the root has sealed (seal.go).
package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/outbound"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const (
	pullEvery = 200 * time.Millisecond
	pollEvery = 2 * time.Second // regionals ask the root, in case whoever made a change failed before telling anyone
)

type entry struct {
	Name    string
	Version uint64
	Value   []byte
	sum     [sha256.Size]byte // see summarize
}

// summarize readies an entry for a digest.
func (e *entry) summarize() { e.sum = sha256.Sum256(wire.Encode(e)) }

func (e *entry) Code(c *wire.Coder) {
	wire.String(c, &e.Name)
	wire.Uint(c, &e.Version)
	wire.Bytes(c, &e.Value)
}

// Router reaches the root, and answers while no lane runs.
type Router func(c *route.Call, options route.Options, done func(*route.Answer))

// Catalog is one node's copy.
type Catalog struct {
	*turn.Turns
	Self   member.ID
	Links  *frames.Links
	Health *liveness.Detector
	Time   *clustertime.Keeper
	Guard  *rollback.Guard

	// OnMember is told of each change to a member, with what was known before. Members lists it only afterwards.
	OnMember func(was, is *member.Member)

	// OnBirthplace is told of each set of first voters that this node will mint for.
	OnBirthplace func(function string, voters []state.VoterID)

	// Claim asks a regional to Replace this node's disk, and gives the last objection that it has found, if any.
	Claim func(regional string, join Join, done func(objection string, unable bool))

	// OnBarred is told if the cluster has a version that this release lacks.
	OnBarred func()

	twinIn *View // nil in the original

	send  Router
	self  member.Profile
	seeds []member.Profile

	entries        []entry // by version
	members        map[member.ID]*member.Member
	sorted         []member.Member
	functions      map[string][]function.Deployment
	early          map[string]uint64    // the last version of each that is not Recent
	heldBounds     map[string]heldBound // of current versions
	names          []string             // of functions, sorted
	settings       map[string][]byte
	conditions     call.Conditions
	leastAllowance time.Duration
	versions       map[string]uint64 // of the entries, by name

	written         turn.Mark
	staged          changes // pages that await the rest
	longPages       longPages
	pullAt, pollAt  time.Duration
	rootIsAlone     bool      // as of the last read
	readFrom        member.ID // the node that answered it
	readAt          time.Duration
	refreshing      bool
	refreshes       uint64 // reads of the root begun
	awaiting        []refresh
	restartVersion  uint64 // of the entry that records this node's last restart
	seekingKey      bool
	awaitingKey     []func(*call.Error)
	endpoints       outbound.Table
	config          function.Config
	countsKeptUntil time.Duration
	era             era
	restoreStep     restoreStep
	mintings        []*minting
	withdrawing     map[string]bool // notices
	lease           lease
	tenure          tenure
	sealing
	membership
	loader
}

// Open reads a node's copy from its disk.
func Open(m *mesh.Mesh, send Router, self member.Profile, seeds []member.Profile) (*Catalog, error) {
	k := &Catalog{
		Turns: m.Turns, Self: m.Self, Links: m.Links, Health: m.Health, Time: m.Time, Guard: m.Guard,
		send: send, self: self, seeds: seeds, OnMember: func(_, _ *member.Member) {},
		members: map[member.ID]*member.Member{}, functions: map[string][]function.Deployment{}, settings: map[string][]byte{},
		versions: map[string]uint64{}, early: map[string]uint64{}, heldBounds: map[string]heldBound{},
		withdrawing: map[string]bool{}, conditions: call.UsualConditions,
	}
	k.lease.currentAt, k.lease.accessAt = k.Now(), k.Now()
	if err := k.openIdentity(); err != nil {
		return nil, err
	}
	for _, seed := range seeds {
		k.Links.Learn(seed.Name, seed.Address)
	}
	stored := storedEntries(k.Disk)
	for i := range stored {
		stored[i].summarize()
	}
	k.add(stored)
	seal, _ := k.Disk.Get(sealRecord)
	k.seal = slices.Clone(seal)
	k.Links.OnCatalog = k.pullFrom
	frames.Handle(k.Links.Inbox, k.onPull)
	frames.Handle(k.Links.Inbox, func(from frames.Sender, m *changes) { k.onChanges(from.ID, m) })
	k.openLoader()
	return k, nil
}

func (k *Catalog) add(news []entry) {
	slices.SortFunc(news, byVersion)
	var changed []*member.Member
	kept := k.entries[:0]
	for _, run := range k.unreplaced(news) {
		kept = append(kept, run...)
	}
	k.entries = kept
	for i, e := range news {
		k.versions[e.Name], k.Links.CatalogVersion = e.Version, e.Version
		switch e.Name[:min(1, len(e.Name))] {
		case memberNames:
			if m := new(member.Member); fromJSON(e.Value, m) {
				k.addMember(m)
				changed = append(changed, m)
			}
		case versionEntry:
			k.rootVersion = versionIn(e)
		case functionNames:
			k.addFunction(e.Value)
			news[i].Value = nil // there is no end to these, so a page reads them from the disk
		case settingNames:
			k.settings[e.Name[1:]] = e.Value
			k.addRestart(e)
			k.addEra(e)
			k.addKeepCounts(e)
			k.addRestoreStep(e)
			k.addEndpoints(e)
			k.addConfig(e)
			if e.Name[1:] == service.ConditionsSetting {
				k.conditions = service.ReadConditions(e.Value)
			}
		}
	}
	k.entries = append(k.entries, slices.DeleteFunc(news, func(e entry) bool { return k.versions[e.Name] != e.Version })...)
	k.list(changed)
	k.findLeastAllowance()
}

// unreplaced gives, in order, the runs of this copy's entries that some news would leave.
func (k *Catalog) unreplaced(news []entry) (runs [][]entry) {
	var replaced []uint64
	for _, e := range news {
		if version, known := k.versions[e.Name]; known {
			replaced = append(replaced, version)
		}
	}
	slices.Sort(replaced)
	rest := k.entries
	for _, version := range replaced {
		if i, found := slices.BinarySearchFunc(rest, entry{Version: version}, byVersion); found {
			runs, rest = append(runs, rest[:i]), rest[i+1:]
		}
	}
	return append(runs, rest)
}

func (k *Catalog) addMember(m *member.Member) {
	was := k.members[m.ID]
	k.members[m.ID] = m
	k.Guard.Retire(m.ID, m.Incarnation)
	k.Guard.SetDiskless(m.ID, m.DiskID == 0 || m.Standing == member.Removed)
	if m.ID != k.Self && !slices.ContainsFunc(k.seeds, func(seed member.Profile) bool { return seed.Name == m.Name && was == nil }) {
		k.Links.Learn(m.Name, m.Address)
	}
	k.OnMember(was, m)
}

func (k *Catalog) addFunction(value []byte) {
	var d storedDeployment
	if json.Unmarshal(value, &d) != nil {
		return
	}
	if d.Secret, d.DeployedAt = d.Key, d.Date; !d.Recent {
		k.early[d.Name] = d.Version
	}
	if i, known := slices.BinarySearch(k.names, d.Name); !known {
		k.names = slices.Insert(k.names, i, d.Name)
	}
	if delete(k.heldBounds, d.Name); d.Held.Barrier != 0 {
		k.heldBounds[d.Name] = d.Held
	}
	k.functions[d.Name] = function.Append(k.functions[d.Name], d.Deployment)
	k.loadedAll = k.loadedAll && !slices.ContainsFunc(d.Modules(), func(module string) bool { return !k.Runner.Loaded(module) }) // a deploy loads them beforehand
}

// refresh awaits the end of a numbered read of the root.
type refresh struct {
	read     uint64
	deadline time.Duration
	done     func(*call.Error)
}

// Refresh brings the copy up to a read of the root that begins after now. Done may be nil.
func (k *Catalog) Refresh(done func(*call.Error)) { k.RefreshWithin(call.DefaultTimeout, done) }

// RefreshWithin is Refresh for a caller that can wait only so long.
func (k *Catalog) RefreshWithin(timeout time.Duration, done func(*call.Error)) {
	if done != nil {
		k.awaiting = append(k.awaiting, refresh{k.refreshes + 1, k.Now() + timeout, done})
	}
	if k.refreshing || k.barred != "" { // a barred node would store none of it, and ask again for ever
		return
	}
	k.refreshing = true
	k.refreshes++
	k.shown, k.Links.NewestCatalog = k.newestShown(), 0
	began := k.Now()
	c := &route.Call{Group: directory.Root, Method: sinceMethod, Argument: toJSON(k.received())}
	k.send(c, route.Options{Timeout: 2 * time.Second}, func(a *route.Answer) {
		m := new(changes)
		if a.Err == nil && wire.Decode(a.Result, m) == nil {
			k.apply(m)
			k.rootIsAlone = len(a.Token.Route.Voters) == 1
			k.readFrom, k.readAt = a.Node, k.Now()
		}
		morePages := k.Links.CatalogVersion < m.Head
		if a.Err == nil && !morePages && !k.rootIsAlone && !mutant.On("a version that was shown is awaited for ever") {
			k.shown = 0
		}
		if a.Err == nil && !morePages {
			k.lease.wasRead, k.lease.currentAt, k.lease.accessAt = true, began, began
			k.tenure.grantByRoot(began, k.Now())
		}
		if !morePages {
			k.endRefreshes(a.Err, func(r refresh) bool { return r.read <= k.refreshes })
		}
		if k.refreshing = false; morePages || len(k.awaiting) > 0 {
			k.Refresh(nil)
		}
	})
}

func (k *Catalog) endRefreshes(err *call.Error, over func(refresh) bool) {
	turn.Visit(&k.awaiting, func(r refresh) bool {
		if !over(r) {
			return true
		}
		r.done(err)
		return false
	})
}

// RootOwner gives the node that has just answered for the root, or zero. One that did so earlier may since have been cut off.
func (k *Catalog) RootOwner() member.ID {
	if k.Now()-k.readAt > time.Second {
		return 0
	}
	return k.readFrom
}

// Waiting counts the callers of Refresh that wait.
func (k *Catalog) Waiting() int { return len(k.awaiting) }

// Tick keeps the node a member, and its copy and functions up to date.
func (k *Catalog) Tick() {
	k.tickMembership()
	k.tickLoader()
	k.catchUp()
	if now := k.Now(); len(k.awaiting) > 0 {
		k.endRefreshes(call.Errorf(call.Timeout, "the root group did not answer in time"), func(r refresh) bool { return now >= r.deadline })
	}
	if now := k.Now(); k.self.Kind == member.Regional && now >= k.pollAt {
		k.pollAt = now + pollEvery
		k.Refresh(nil)
		k.withdrawLapsedBounds()
	}
	if k.Now()-k.lease.currentAt > edgePollEvery {
		k.renewLease()
	}
	k.tickCanvass()
	k.tickTenure()
}

// Durable reports whether the copy, as it is now, would survive a crash.
func (k *Catalog) Durable() bool { return k.written <= k.Synced() }

// Member gives a member, or nil.
func (k *Catalog) Member(id member.ID) *member.Member { return k.members[id] }

// Members lists the members by name.
func (k *Catalog) Members() []member.Member { return k.sorted }

// list goes by name, so that at a start each member is put last.
func (k *Catalog) list(changed []*member.Member) {
	if len(changed) > 0 {
		k.sorted = slices.Clone(k.sorted) // callers keep the old list
	}
	slices.SortStableFunc(changed, func(a, b *member.Member) int { return cmp.Compare(a.Name, b.Name) })
	for _, m := range changed {
		if i, known := slices.BinarySearchFunc(k.sorted, m.Name, func(m member.Member, name string) int { return cmp.Compare(m.Name, name) }); known {
			k.sorted[i] = *m
		} else {
			k.sorted = slices.Insert(k.sorted, i, *m)
		}
	}
}

// Current gives a function's latest version, or nil.
func (k *Catalog) Current(name string) *function.Deployment {
	if versions := k.functions[name]; len(versions) > 0 {
		return &versions[len(versions)-1]
	}
	return nil
}

// Versions lists a function's versions, oldest first.
func (k *Catalog) Versions(name string) []function.Deployment { return k.functions[name] }

// EarlyVersions lists those that the first or the second release deployed.
func (k *Catalog) EarlyVersions(name string) []function.Deployment {
	return k.functions[name][:k.early[name]]
}

// Functions lists every version of every function.
func (k *Catalog) Functions() (all []function.Deployment) {
	for _, name := range k.names {
		all = append(all, k.functions[name]...)
	}
	return all
}

// Setting gives a setting's value.
func (k *Catalog) Setting(name string) []byte { return k.settings[name] }
