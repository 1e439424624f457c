package local

import (
	"cmp"
	"net"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

func TestLayoutKeepsDomainsAndMetrosTogether(t *testing.T) {
	c, err := city.Load("far-lanternfield")
	if err != nil {
		t.Fatal(err)
	}
	var machines []Machine
	for i := range 60 {
		machines = append(machines, Machine{Host: strings.Repeat("h", i+1), Port: DefaultPort})
	}
	addresses, domains, metros, regionals, nodes := map[string]bool{}, map[string]int{}, map[int]string{}, map[int]int{}, map[int]int{}
	slots, err := layOut(c, machines, Packing{})
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range slots {
		if home, seen := domains[s.Domain]; seen && home != s.machine {
			t.Errorf("domain %s is on two machines", s.Domain)
		}
		if metro, seen := metros[s.machine]; seen && metro != s.Metro {
			t.Errorf("machine %d is in two metros", s.machine)
		}
		if s.Kind == member.Regional {
			regionals[s.machine]++
		}
		if nodes[s.machine]++; regionals[s.machine] > 1 || nodes[s.machine] > 25 {
			t.Errorf("machine %d has more than its share", s.machine)
		}
		domains[s.Domain], metros[s.machine] = s.machine, s.Metro
		addresses[s.Address], addresses[strings.TrimPrefix(s.URL, "http://")] = true, true
	}
	if len(addresses) != 2*len(c.Nodes) {
		t.Errorf("%d nodes share %d addresses", len(c.Nodes), len(addresses))
	}
}

func TestAMachineMayRunOneKindOnly(t *testing.T) {
	c, err := city.Load("far-demo")
	if err != nil {
		t.Fatal(err)
	}
	machines := []Machine{{Only: member.Edge}, {Only: member.Regional}, {Only: member.Edge}}
	slots, err := layOut(c, machines, Packing{})
	if err != nil || slices.ContainsFunc(slots, func(s slot) bool { return machines[s.machine].Only != s.Kind }) {
		t.Errorf("got %v, %v", slots, err)
	}
	if _, err := layOut(c, machines[:1], Packing{}); err == nil {
		t.Error("the regionals were given no machine")
	}
}

func TestParseMachine(t *testing.T) {
	for text, want := range map[string]Machine{
		"a.example": {"a.example", DefaultPort, ""}, "a:9000=edge": {"a", 9000, member.Edge}, "::1": {"::1", DefaultPort, ""}, "[::1]:9000": {"::1", 9000, ""},
		"": {}, "a:": {}, "a=cloud": {}, ":9000": {}, "a:70000": {}, "http://a:1": {},
	} {
		if got, err := ParseMachine(text); got != want || (err == nil) != (want != Machine{}) {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}

func TestClaimedPortsAreSharedWithNobody(t *testing.T) {
	claim := func() (Machine, func()) {
		m, release, err := ClaimPorts("one key", 40)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		return m, release
	}
	first, release := claim()
	if second, _ := claim(); max(first.Port, second.Port) < min(first.Port, second.Port)+40 {
		t.Errorf("two clusters got %v and %v", first, second)
	}
	stranger, err := net.Listen("tcp", first.address(39))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = stranger.Close() }()
	release()
	if third, _ := claim(); third.Port <= first.Port+39 && first.Port+39 < third.Port+40 {
		t.Errorf("%v includes a port in use", third)
	}
}

func TestLostLinks(t *testing.T) {
	names := []string{"a", "b", "c"}
	for want, cuts := range map[string][]Cut{
		"":                  nil,
		"ab ac ba ca":       {{From: names[:1]}},
		"ac bc ca cb":       {{From: names[:2]}},
		"ab ac ba bc ca cb": {{From: names[:1]}, {From: names[1:2]}},
		"ab ac":             {{From: names[:1], OneWay: true}},
		"ba ca":             {{To: names[:1], OneWay: true}},
		"ac ca":             {{From: names[:1], To: names[2:]}},
	} {
		var got []string
		for i, lost := range lostLinks(names, cuts) {
			if lost {
				got = append(got, names[i/3]+names[i%3])
			}
		}
		if !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%+v loses %v, want %s", cuts, got, want)
		}
	}
}

func TestLoadsAreSharedEvenlyAmongPatchesOfOneMetro(t *testing.T) {
	c, err := city.Load("far-400")
	if err != nil {
		t.Fatal(err)
	}
	loads, machines := Loads{}, append(slices.Repeat([]Machine{{Only: member.Edge}}, 24), Machine{Only: member.Regional})
	edges := c.OfKind(member.Edge)
	for i, e := range edges {
		if loads[e.Name] = 1; i < 40 {
			loads[e.Name] = 4
		}
	}
	slots, err := layOut(c, machines, Packing{loads, true})
	if err != nil {
		t.Fatal(err)
	}
	patches := make([][]member.Profile, len(machines))
	for _, s := range slots {
		patches[s.machine] = append(patches[s.machine], s.Profile)
	}
	for m, patch := range patches[:24] {
		if share := loads.sum(patch) * 24 / loads.sum(edges); share < 0.75 || share > 1.25 {
			t.Errorf("machine %d has %.2f times the mean load", m, share)
		}
		for _, e := range patch {
			if km := member.Kilometres(e.Lat, e.Lon, patch[0].Lat, patch[0].Lon); km > 20 {
				t.Errorf("machine %d has edges %.0f km apart", m, km)
			}
		}
	}
	delete(loads, edges[0].Name)
	if _, err := layOut(c, machines, Packing{loads, true}); err == nil {
		t.Error("loads of another city were taken")
	}
}

func TestNeighboursAreKeptApartOnEquallyBusyMachines(t *testing.T) {
	c, err := city.Load("far-400-dense")
	if err != nil {
		t.Fatal(err)
	}
	const count = 66
	loads, edges := Loads{}, c.OfKind(member.Edge)
	for i, e := range edges {
		loads[e.Name] = 0.3 + 12/float64(i*7%len(edges)+1)
	}
	slots, err := layOut(c, append(slices.Repeat([]Machine{{Only: member.Edge}}, count), Machine{Only: member.Regional}), Packing{Loads: loads})
	if err != nil {
		t.Fatal(err)
	}
	slots = slices.DeleteFunc(slots, func(s slot) bool { return s.Kind != member.Edge })
	held := make([][]member.Profile, count)
	for _, s := range slots {
		held[s.machine] = append(held[s.machine], s.Profile)
		km := func(to slot) float64 { return member.Kilometres(s.Lat, s.Lon, to.Lat, to.Lon) }
		left := map[bool]int{true: 1, false: 2} // a standby, and voters
		for _, other := range slices.SortedFunc(slices.Values(slots), func(a, b slot) int { return cmp.Compare(km(a), km(b)) })[1:] {
			same := other.Domain == s.Domain
			if left[same]--; left[same] >= 0 && other.machine == s.machine {
				t.Errorf("%s shares a machine with %s", s.Name, other.Name)
			}
		}
	}
	for m, own := range held {
		if share := loads.sum(own) * count / loads.sum(edges); len(own) == 0 || share > 1.15 && len(own) > 1 {
			t.Errorf("machine %d has %d edges, and %.2f times the mean load", m, len(own), share)
		}
	}
}

func TestEachRegionalGetsAMachineIfThereAreEnough(t *testing.T) {
	for _, name := range []string{"far-400-dense", "far-lanternfield"} {
		c, err := city.Load(name)
		if err != nil {
			t.Fatal(err)
		}
		machines := append(slices.Repeat([]Machine{{Only: member.Regional}}, len(c.OfKind(member.Regional))), Machine{Only: member.Edge})
		slots, err := layOut(c, machines, Packing{})
		if err != nil {
			t.Fatal(err)
		}
		taken := map[int]bool{}
		for _, s := range slots {
			if s.Kind == member.Regional && taken[s.machine] {
				t.Errorf("%s: %s shares machine %d", name, s.Name, s.machine)
			}
			taken[s.machine] = true
		}
	}
}
