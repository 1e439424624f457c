package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
)

// Edges that are cut off together can't hear that they have been given up, and may be a majority of a group that is then recovered.
// So an edge serves as an owner only for a time after it has asked the root or a regional, and been answered: neither hears a retired disk.
// A recovery waits that time out. See journal/decisions/old-disks/a-lease-for-recoveries.md.
const (
	// Tenure is that time. A start grants none.
	Tenure = 5 * time.Minute
	// TenureOver is when it has ended for certain, since a clock may be slow by an eighth.
	TenureOver = Tenure / 7 * 8

	renewTenureAfter = Tenure / 4 // a real node has read the root by then, for its tokens
	askTenureEvery   = 500 * time.Millisecond
)

type tenure struct {
	until    time.Duration
	newUntil time.Duration // a tenure that follows a start or a lapse is new until one term after the root is read
	missed   uint64        // the catalog's version when it began, if that was by a regional's word

	number  uint64        // of the open question, or zero
	askedAt time.Duration // when that was first put
	askAt   time.Duration
	tries   int
}

// grant follows an answer to a question that was put at some time.
func (t *tenure) grant(askedAt, now time.Duration, shown uint64) {
	if now >= t.until {
		t.newUntil, t.missed = math.MaxInt64, shown
	}
	*t = tenure{until: max(t.until, askedAt+Tenure), newUntil: t.newUntil, missed: t.missed}
}

// grantByRoot also begins the end of its newness. One regional alone may be cut off from the directory for good.
func (t *tenure) grantByRoot(askedAt, now time.Duration) {
	t.grant(askedAt, now, 0)
	t.newUntil = min(t.newUntil, now+Tenure)
}

func (k *Catalog) hearTenure(from member.ID, number uint64) {
	if t := &k.tenure; t.number != 0 && number == t.number && k.Links.IsRegional(from) {
		t.grant(t.askedAt, k.Now(), k.newestShown())
	}
}

// HasTenure reports whether this node may serve players' groups as their owner.
func (v *View) HasTenure() bool {
	return v.catalog.self.Kind == member.Regional || v.lane.Now() < v.catalog.tenure.until || mutant.On("an edge owns groups with no regional's word")
}

// TenureIsInDoubt reports whether this node is an edge whose tenure has lapsed, or is new.
func (v *View) TenureIsInDoubt() bool {
	t, now := &v.catalog.tenure, v.lane.Now()
	return v.catalog.self.Kind != member.Regional && (now >= t.until || now < t.newUntil)
}

// MayHaveMissedRecovery reports whether a group that has left some nodes, unknown to the directory, may have been recovered from them
// while this edge had no tenure. That takes a retired disk, of which the edge may have yet to hear. Sooner says that it had left them when the tenure was in doubt.
func (v *View) MayHaveMissedRecovery(left []member.ID, sooner bool) bool {
	k := v.catalog
	replaced := func(id member.ID) bool { m := k.Member(id); return m == nil || m.Incarnation > 1 }
	return k.self.Kind != member.Regional && (sooner || v.lane.Now() < k.tenure.newUntil) &&
		(k.Links.CatalogVersion < k.tenure.missed || slices.ContainsFunc(left, replaced))
}

// tickTenure asks one regional at a time, nearest first. It needs no root, which may be out while the city goes on.
func (k *Catalog) tickTenure() {
	t, now := &k.tenure, k.Now()
	if k.self.Kind == member.Regional || now < t.until-Tenure+renewTenureAfter || now < t.askAt || k.Health.Isolated() {
		return
	}
	var regionals []member.Member
	for _, m := range k.Members() {
		if m.Kind == member.Regional && m.Standing != member.Removed {
			regionals = append(regionals, m)
		}
	}
	if len(regionals) == 0 {
		return
	}
	away := func(m member.Member) float64 { return member.Kilometres(k.self.Lat, k.self.Lon, m.Lat, m.Lon) }
	slices.SortStableFunc(regionals, func(a, b member.Member) int { return cmp.Compare(away(a), away(b)) })
	if t.number == 0 || now-t.askedAt > renewTenureAfter {
		t.number, t.askedAt = k.Run+uint64(now)|1, now
		t.askAt = now + askTenureEvery // a node that has started or woken is reading the root, which will do
		return
	}
	k.Links.Send(regionals[t.tries%len(regionals)].ID, &preload{Number: t.number})
	t.tries, t.askAt = t.tries+1, now+askTenureEvery
}

// CallRegionals gives the names of those that don't say in time that they have this node's version of the catalog.
func (k *Catalog) CallRegionals(done func(silent []string)) {
	b := k.rollCall(leastWait, func(silent []string, _ time.Duration) { done(silent) })
	maps.DeleteFunc(b.awaited, func(id member.ID, _ bool) bool { return !k.Links.IsRegional(id) })
}
