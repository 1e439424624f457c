package api

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

const (
	defaultEntries = 8
	maxEntries     = 64
)

func (s *Server) healthz(x *exchange) *call.Error {
	ctx, cancel := context.WithTimeout(x.Context(), 2*time.Second)
	defer cancel()
	status, err := Look(ctx, s, service.Node.Status)
	if err != nil || !status.Ready {
		return call.Errorf(call.NoQuorum, "%s", cmp.Or(status.Barred, status.Held, "the node is not ready: it is joining its cluster, loading functions or stalled"))
	}
	return x.sendBytes("text/plain; charset=utf-8", []byte("ok\n"))
}

func (s *Server) listMembers(x *exchange) *call.Error {
	members, err := Look(x.Context(), s, service.Node.Members)
	return x.send(schema.Members{Members: orEmpty(members)}, err)
}

func (s *Server) setStanding(x *exchange) *call.Error {
	var body schema.Standing
	if err := x.decode(&body); err != nil {
		return err
	}
	if !slices.Contains([]member.Standing{member.Active, member.Draining, member.Removed}, body.Standing) {
		return call.Errorf(call.BadRequest, `the body must give "standing": active, draining or removed`)
	}
	if body.Dead && (body.Standing != member.Removed || body.Drained) || body.LoseGroups && !body.Dead {
		return call.Errorf(call.BadRequest, `"dead" is for the removal of a node that isn't drained, and "lose_groups" needs "dead"`)
	}
	node := x.names[0]
	if body.Standing != member.Removed && s.cfg.Host.Revoked(node) {
		return call.Errorf(call.Conflict, "the name %q was revoked, for good: add the box under another", node)
	}
	return x.send(body, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
		if slices.ContainsFunc(n.Members(), func(m member.Member) bool { return m.Name == node && !expected(&m, &body) }) {
			done(call.Errorf(call.Conflict, "node %q has changed since this request was made", node))
		} else if body.Dead {
			n.RemoveDead(node, body.LoseGroups, done)
		} else if body.Drained && body.Standing == member.Removed {
			n.SetStanding(node, member.RemovedDrained, done)
		} else {
			n.SetStanding(node, body.Standing, done)
		}
	}))
}

// expected reports whether a member is as a request takes it to be, or as the request would leave it.
func expected(m *member.Member, body *schema.Standing) bool {
	meets := func(condition *uint32, value uint32) bool { return condition == nil || *condition == value }
	return m.Standing == body.Standing || meets(body.IfIncarnation, m.Incarnation) && meets(body.IfRevision, m.Revision)
}

// entries tells a client where to attach.
func (s *Server) entries(x *exchange) *call.Error {
	lat, lon, limit := s.cfg.Self.Lat, s.cfg.Self.Lon, defaultEntries
	if err := x.query("lat", &lat, "lon", &lon, "limit", &limit); err != nil {
		return err
	}
	if math.Abs(lat) > 90 || math.Abs(lon) > 180 || limit < 1 || limit > maxEntries {
		return call.Errorf(call.BadRequest, "lat must be within ±90, lon within ±180, and limit between 1 and %d", maxEntries)
	}
	c, err := s.catalog(catalogLasts)
	if err != nil {
		return err
	}
	if err := x.who.player.Spend(time.Now()); err != nil {
		return err
	}
	return x.send(schema.Entries{Time: s.now().UnixMilli(), Entries: nearest(c.members, s.cfg.Host.Revoked, lat, lon, limit)}, nil)
}

// nearest ranks the active nodes for a place. The standby is in the entry's own domain, because a call has
// no time for a longer detour; and is the nearest there to the entry, because that node succeeds to its groups
// and is told of its sites. The third is the nearest to the entry in another, for when that whole domain fails: it watches the entry.
func nearest(members []member.Member, revoked func(string) bool, lat, lon float64, limit int) []schema.Entry {
	type candidate struct {
		*member.Member
		km float64
	}
	var ranked []candidate
	for i := range members {
		if m := &members[i]; m.Standing == member.Active && m.URL != "" && !revoked(m.Name) {
			ranked = append(ranked, candidate{m, distance(lat, lon, m)})
		}
	}
	slices.SortStableFunc(ranked, func(a, b candidate) int { return cmp.Compare(a.km, b.km) })
	entries := []schema.Entry{}
	for len(entries) < limit && len(ranked) > 0 {
		next := 0
		if standby := len(entries) == 1; standby || len(entries) == 2 {
			entry, least := entries[0], math.Inf(1)
			for i, c := range ranked {
				if km := distance(entry.Lat, entry.Lon, c.Member); (c.Domain == entry.Domain) == standby && km < least {
					next, least = i, km
				}
			}
		}
		entries = append(entries, entryOf(ranked[next].Profile))
		ranked = slices.Delete(ranked, next, next+1)
	}
	return entries
}

func distance(lat, lon float64, m *member.Member) float64 {
	// A regional counts as this much farther off than it is: it sits behind the edges' uplinks.
	const regionalDetourKm = 50
	km := member.Kilometres(lat, lon, m.Lat, m.Lon)
	if m.Kind == member.Regional {
		km += regionalDetourKm
	}
	return km
}

func entryOf(p member.Profile) schema.Entry {
	return schema.Entry{Name: p.Name, URL: p.URL, Kind: p.Kind, Metro: p.Metro, Domain: p.Domain, Lat: p.Lat, Lon: p.Lon}
}
