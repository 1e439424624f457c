package locate

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/member"
)

func TestAGroupHasOnePlaceAndAPlayerItsLastFew(t *testing.T) {
	table := newTable(1 << 20)
	for _, node := range []member.ID{1, 2, 3, 2, 4} {
		table.put(groupKey("ana"), node)
		table.put(playerKey("ana"), node)
	}
	if got := table.places(nil, groupKey("ana")); !slices.Equal(got, []member.ID{4}) {
		t.Errorf("the group is at %v", got)
	}
	if got := table.places(nil, playerKey("ana")); !slices.Equal(got, []member.ID{4, 2, 3}) {
		t.Errorf("the player is at %v", got)
	}
}

func TestAFloodOfGroupsKeepsToTheBudgetAndSparesPlayers(t *testing.T) {
	const budget, players = 8 * buckets * slotBytes, 10_000
	table := newTable(budget)
	for i := range players {
		table.put(playerKey(strconv.Itoa(i)), 1)
	}
	for i := range 16 * buckets {
		table.put(groupKey("trade/"+strconv.Itoa(i)), 2)
	}
	if held := table.bytes(); held > budget {
		t.Errorf("it holds %d bytes", held)
	}
	for i := range players {
		if len(table.places(nil, playerKey(strconv.Itoa(i)))) == 0 {
			t.Fatalf("player %d is forgotten", i)
		}
	}
}

func (t *table) bytes() (n int) {
	for _, b := range t.buckets {
		n += cap(b) * slotBytes
	}
	return n
}

func TestACopyByPagesHoldsTheSame(t *testing.T) {
	from, to, random := newTable(4<<20), newTable(8<<20), rand.New(rand.NewPCG(1, 1))
	keys := make([]key, 50_000)
	for i := range keys {
		keys[i] = key(random.Uint64() >> 28)
		for range 3 {
			from.put(keys[i], member.ID(1+random.IntN(400)))
		}
	}
	for next := uint32(0); next < buckets; {
		var p page
		p, next = from.page(next)
		to.install(p)
	}
	for _, k := range keys {
		if want, got := from.places(nil, k), to.places(nil, k); len(want) == 0 || !slices.Equal(want, got) {
			t.Fatalf("%x is at %v, and in the copy at %v", k, want, got)
		}
	}
}

func TestAPageOverrulesOnlyItsOwnKeysAndKeepsToTheBudget(t *testing.T) {
	const budget, players = 8 * buckets * slotBytes, 10_000
	from, to := newTable(8*budget), newTable(budget)
	copyAll := func() {
		for next := uint32(0); next < buckets; {
			var p page
			p, next = from.page(next)
			to.install(p)
		}
	}
	moved, kept := key(2), key(4) // of one bucket
	to.put(moved, 1)
	to.put(kept, 1)
	from.put(moved, 2)
	if copyAll(); !slices.Equal(to.places(to.places(nil, moved), kept), []member.ID{2, 1}) {
		t.Errorf("they are at %v and %v", to.places(nil, moved), to.places(nil, kept))
	}
	for i := range players {
		from.put(playerKey(strconv.Itoa(i)), 3)
	}
	for i := range 16 * buckets {
		from.put(groupKey("trade/"+strconv.Itoa(i)), 4)
	}
	if copyAll(); to.bytes() > budget {
		t.Errorf("it holds %d bytes", to.bytes())
	}
	for i := range players {
		if !slices.Contains(to.places(nil, playerKey(strconv.Itoa(i))), 3) {
			t.Fatalf("player %d is forgotten", i)
		}
	}
}

func FuzzAbsorb(f *testing.F) {
	f.Add([]byte(sightings{}.add(playerKey("ana"), 7).add(groupKey("ana"), 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		table := newTable(0)
		table.absorb(data, readPerTick)
		if p, _ := table.page(0); len(p.Buckets) > len(data) {
			t.Errorf("%d bytes became %d", len(data), len(p.Buckets))
		}
		table.install(page{Nodes: data[:len(data)/3], Buckets: data[len(data)/3:]})
		for number, b := range table.buckets {
			if len(b) > table.depth || slices.ContainsFunc(b, func(s slot) bool { return s.node() >= len(table.nodes) }) {
				t.Errorf("bucket %d holds %x", number, b)
			}
		}
	})
}

// BenchmarkFullBorough fills a 2 GiB edge's table with a borough in which every player has three places, and times a sighting.
// Lanternfield's have 400 edges, and 500 at ten times its size.
func BenchmarkFullBorough(b *testing.B) {
	b.Run("1240", func(b *testing.B) { fillBorough(b, 400) })
	b.Run("12400", func(b *testing.B) { fillBorough(b, 500) })
}

const edgeBytes = 2 << 30 / 32

func fillBorough(b *testing.B, edges int) {
	const samples = 1_000_000
	groups := edges * 20_000_000 / 1200 // five for each player
	table, random := newTable(edgeBytes), rand.New(rand.NewPCG(1, 1))
	node := func() member.ID { return member.ID(1 + random.IntN(edges)) }
	for i := range groups {
		if table.put(groupKey(strconv.Itoa(i)), node()); i%5 < 3 {
			table.put(playerKey("p"+strconv.Itoa(i/5)), node())
		}
	}
	var found, mistaken float64
	for i := range samples {
		found += float64(len(table.places(nil, groupKey(strconv.Itoa(random.IntN(groups))))))
		mistaken += float64(len(table.places(nil, groupKey("absent"+strconv.Itoa(i)))))
	}
	for b.Loop() {
		table.put(groupKey(strconv.Itoa(random.IntN(groups))), node())
	}
	b.ReportMetric(float64(table.bytes())/1e6, "MB")
	b.ReportMetric(100*found/samples, "%found")
	b.ReportMetric(100*mistaken/samples, "%mistaken")
}

// BenchmarkCopyOfAMetro times a sighting of a page, as an edge that starts takes them in.
func BenchmarkCopyOfAMetro(b *testing.B) {
	const keys = 8_000_000
	from, random := newTable(edgeBytes), rand.New(rand.NewPCG(1, 1))
	for range keys {
		from.put(key(random.Uint64()>>28), member.ID(1+random.IntN(400)))
	}
	var all []page
	for next := uint32(0); next < buckets; {
		var p page
		p, next = from.page(next)
		all = append(all, p)
	}
	for b.Loop() {
		to := newTable(edgeBytes)
		for _, p := range all {
			to.install(p)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/keys, "ns/sighting")
}
