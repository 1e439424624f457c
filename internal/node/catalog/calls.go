package catalog

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/gammazero/deque"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A group owes each hook that was current at one of its calls, and a node can't know that it has heard of every deploy. So it logs
// when it ran each group's calls, until it has read the root. If some went without a hook, it tells that group's owner.
// See journal/decisions/deploys/which-migration-is-owed.md.
const (
	callPageLasts      = time.Second
	callPageLastsAlone = 100 * time.Millisecond // a node that is cut off is apt to be restarted
	checkCallsPast     = 4 << 20                // bytes. A smaller log waits for the next read of the root
	mostCallBytes      = 256 << 20              // past which the oldest pages go
	leastPageBytes     = 1 << 10                // as counted, which bounds the list of pages
	pagesPerTick       = 256
	reviewBytesPerTick = 256 << 10
	reportsAtOnce      = 64
	reportAgainAfter   = 200 * time.Millisecond
)

// groupCalls spans those of a group's calls in one page that one version ran.
type groupCalls struct {
	Group      state.Group
	Version    uint64
	From, Span int64 // milliseconds of the cluster's time
}

func (g *groupCalls) Code(c *wire.Coder) {
	wire.View(c, &g.Group)
	wire.Uint(c, &g.Version)
	wire.Int(c, &g.From)
	wire.Int(c, &g.Span)
}

type callPage []groupCalls

func (p *callPage) Code(c *wire.Coder) { wire.Slice(c, (*[]groupCalls)(p)) }

// openPage is the one that a lane fills.
type openPage struct {
	calls    callPage
	latest   map[state.Group]int
	names    strings.Builder // which spares each an allocation
	openedAt time.Duration
}

type storedPage struct {
	number   uint64 // at least the time of its last call
	bytes    int
	closedAt time.Duration
}

type callLog struct {
	open      []*openPage
	pages     deque.Deque[storedPage]
	lastPage  uint64
	pageBytes int
	encoded   []byte

	reviewing  []string // functions whose news the pages are being held against
	reviewFrom uint64   // the least number of a page that is left

	unreported map[state.Group]route.MissedHooks
	toReport   deque.Deque[state.Group]
	reporting  int
	reportAt   time.Duration
}

// NoteCall logs that a version runs a call of a user's group.
func (v *View) NoteCall(group state.Group, ran uint64, at time.Time) {
	if v.Version() < version.Third {
		return
	}
	p, now := v.page, at.UnixMilli()
	if i, has := p.latest[group]; has {
		if c := &p.calls[i]; c.Version == ran && now >= c.From && now-c.From <= callPageLasts.Milliseconds() {
			c.Span = max(c.Span, now-c.From)
			return
		}
	}
	if len(p.calls) == 0 {
		p.openedAt = v.lane.Now()
	}
	p.names.WriteString(string(group))
	group = state.Group(p.names.String()[p.names.Len()-len(group):])
	p.latest[group], p.calls = len(p.calls), append(p.calls, groupCalls{group, ran, now, 0})
}

// Unreported reports whether a group's owner may have yet to hear of a call at this node, under a hook that is no longer current.
func (v *View) Unreported(group state.Group) bool {
	l, name := &v.catalog.calls, group.Public().Function
	hooks := l.unreported[group]
	return slices.Contains(l.reviewing, name) || len(hooks) > 0 && hooks[0].Version < uint64(len(v.Versions(name)))
}

func (k *Catalog) openCallLog() {
	l := &k.calls
	l.unreported = map[state.Group]route.MissedHooks{}
	k.Disk.Scan(keyspace.Calls.Start(), keyspace.Calls.End(), func(key, value []byte) bool {
		l.lastPage, _ = keyspace.Split(key)
		l.addPage(len(value), k.Now())
		return true
	})
	k.Disk.Scan(keyspace.MissedHooks.Start(), keyspace.MissedHooks.End(), func(key, value []byte) bool {
		var missed route.MissedHooks
		wire.MustDecode(value, &missed)
		l.unreported[state.Group(key[1:])] = missed
		l.toReport.PushBack(state.Group(key[1:]))
		return true
	})
}

func (l *callLog) addPage(bytes int, now time.Duration) {
	bytes = max(bytes, leastPageBytes)
	l.pages.PushBack(storedPage{l.lastPage, bytes, now})
	l.pageBytes += bytes
}

// closePages stores the lanes' pages that have some age.
func (k *Catalog) closePages(age time.Duration) {
	l := &k.calls
	for _, p := range l.open {
		if len(p.calls) == 0 || k.Now()-p.openedAt < age {
			continue
		}
		k.findMissedHooks(p.calls)
		l.lastPage++
		for _, c := range p.calls {
			l.lastPage = max(l.lastPage, uint64(c.From+c.Span))
		}
		l.encoded = wire.Append(l.encoded[:0], &p.calls)
		k.Disk.Set(keyspace.Calls.Numbered(l.lastPage, ""), l.encoded)
		if k.Health.Isolated() || len(k.Health.Out()) > 0 { // otherwise it waits for the next sync, and so delays no takeover
			k.DirtyLazily()
		}
		l.addPage(len(l.encoded), k.Now())
		clear(p.latest)
		clear(p.calls)
		p.calls = p.calls[:0]
		p.names.Reset()
	}
}

// beginReview follows the news of a deploy that brings a hook or drops one.
func (k *Catalog) beginReview(d *function.Deployment) {
	l := &k.calls
	if l.reviewFrom = min(l.reviewFrom, uint64(d.At)); len(l.reviewing) == 0 {
		l.reviewFrom = uint64(d.At)
		k.Later(k.reviewCalls)
	}
	if !slices.Contains(l.reviewing, d.Name) {
		l.reviewing = append(l.reviewing, d.Name)
	}
}

func (k *Catalog) reviewCalls() {
	l := &k.calls
	if len(l.reviewing) == 0 {
		return
	}
	i := sort.Search(l.pages.Len(), func(i int) bool { return l.pages.At(i).number >= l.reviewFrom })
	for bytes := 0; i < l.pages.Len(); i++ {
		if l.reviewFrom = l.pages.At(i).number; bytes > reviewBytesPerTick {
			return
		}
		bytes += l.pages.At(i).bytes
		var page callPage
		key := keyspace.Calls.Numbered(l.reviewFrom, "")
		if value, _ := k.Disk.Get(key); wire.Decode(slices.Clone(value), &page) == nil && k.findMissedHooks(page) {
			k.Disk.Set(key, wire.Encode(&page))
		}
	}
	k.closePages(0)
	l.reviewing = nil
	k.reportMissedHooks()
}

// findMissedHooks reports whether it has changed the page. It marks what it finds, since a second report could bring back a hook that has failed and been dropped.
func (k *Catalog) findMissedHooks(page callPage) (found bool) {
	l := &k.calls
	for i := range page {
		c := &page[i]
		versions := k.Versions(c.Group.Public().Function)
		hooks := function.HooksDuring(versions, c.Version, c.From, c.From+c.Span)
		if len(hooks) == 0 {
			continue
		}
		c.Version, found = hooks[len(hooks)-1], true
		group, known := state.Group(strings.Clone(string(c.Group))), l.unreported[c.Group]
		if len(known) == 0 {
			l.toReport.PushBack(group)
		}
		missed := slices.Clone(known)
		for _, hook := range hooks {
			missed = append(missed, route.MissedHook{Version: hook, At: max(c.From, versions[hook-1].At)})
		}
		slices.SortFunc(missed, func(a, b route.MissedHook) int {
			return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.At, b.At))
		})
		if missed = slices.CompactFunc(missed, func(a, b route.MissedHook) bool { return a.Version == b.Version }); !slices.Equal(missed, known) {
			l.unreported[group] = missed
			k.Disk.Set(keyspace.MissedHooks.Key(string(group)), wire.Encode(&missed))
		}
	}
	return found
}

func (k *Catalog) reportMissedHooks() {
	l := &k.calls
	for l.reporting < reportsAtOnce && l.toReport.Len() > 0 && k.Now() >= l.reportAt && len(l.reviewing) == 0 {
		group := l.toReport.PopFront()
		missed := l.unreported[group]
		l.reporting++
		c := &route.Call{Group: group, Op: route.Owe, Argument: wire.Encode(&missed), FunctionVersion: uint64(len(k.Versions(group.Public().Function)))}
		k.send(c, route.Options{Timeout: time.Second, MustExist: true}, func(a *route.Answer) {
			l.reporting--
			switch {
			case a.Err != nil && a.Err.Code != call.NotFound && !a.Deleted:
				l.toReport.PushBack(group)
				l.reportAt = k.Now() + reportAgainAfter
			case !slices.Equal(l.unreported[group], missed):
				l.toReport.PushBack(group)
			default:
				delete(l.unreported, group)
				k.Disk.Delete(keyspace.MissedHooks.Key(string(group)))
				k.DirtyLazily()
			}
			k.reportMissedHooks()
		})
	}
}

func (k *Catalog) tickCallLog() {
	l, lasts := &k.calls, callPageLasts
	if k.Health.Isolated() {
		lasts = callPageLastsAlone
	}
	k.closePages(lasts)
	k.reportMissedHooks()
	for n := 0; n < pagesPerTick && l.pages.Len() > 0 && len(l.reviewing) == 0; n++ {
		oldest := l.pages.Front()
		if checked := k.lease.wasRead && k.lease.currentAt > oldest.closedAt; !checked && l.pageBytes <= mostCallBytes {
			if l.pageBytes > checkCallsPast {
				k.renewLease()
			}
			return
		}
		k.Disk.Delete(keyspace.Calls.Numbered(oldest.number, ""))
		l.pageBytes -= l.pages.PopFront().bytes
	}
}
