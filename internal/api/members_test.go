package api

import (
	"slices"
	"testing"

	"tagalong/internal/member"
)

func revoked(node string) bool { return node == "stolen" }

func TestEntriesAreNearestThenOwnDomainThenAnother(t *testing.T) {
	node := func(name, domain string, kind member.Kind, lat float64, standing member.Standing) member.Member {
		return member.Member{Profile: member.Profile{Name: name, Domain: domain, Kind: kind, Lat: lat, URL: "http://" + name}, Standing: standing}
	}
	members := []member.Member{
		node("regional", "r", member.Regional, 0, member.Active),
		node("draining", "a", member.Edge, 0, member.Draining),
		node("stolen", "a", member.Edge, 0, member.Active),
		node("a1", "a", member.Edge, .01, member.Active),
		node("b1", "b", member.Edge, .02, member.Active),
		node("a2", "a", member.Edge, .03, member.Active),
		node("a3", "a", member.Edge, .04, member.Active),
	}
	var got []string
	for _, e := range nearest(members, revoked, 0, 0, 8) {
		got = append(got, e.Name)
	}
	if want := []string{"a1", "a2", "b1", "a3", "regional"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAllOfACellsPlayersGetTheStandbyThatSucceedsIt(t *testing.T) {
	var members []member.Member
	for name, lat := range map[string]float64{"south": -.012, "cell": 0, "north": .010} {
		members = append(members, member.Member{Profile: member.Profile{Name: name, Domain: "a", Kind: member.Edge, Lat: lat, URL: "http://" + name}, Standing: member.Active})
	}
	for _, lat := range []float64{-.005, 0, .004} {
		if got := nearest(members, revoked, lat, 0, 2); got[0].Name != "cell" || got[1].Name != "north" {
			t.Errorf("a player at %v is given %s and %s", lat, got[0].Name, got[1].Name)
		}
	}
}
