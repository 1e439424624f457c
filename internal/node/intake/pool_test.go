package intake

import (
	"strconv"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/quota"
)

func TestAPoolKeepsRoomForThoseWhoHoldLittle(t *testing.T) {
	p := Pool{Limit: 1000}
	fill := func(claim func(i int) Claim) (taken []Claim) {
		for i := 0; p.Take(claim(i)); i++ {
			taken = append(taken, claim(i))
		}
		return taken
	}
	hot := call.Group{Function: "f", Name: "hot"}
	onePlayer := fill(func(int) Claim { return ClaimOf(hot, "mallory", 1) })
	oneGroup := fill(func(i int) Claim { return ClaimOf(hot, strconv.Itoa(i%10), 1) })
	others := fill(func(i int) Claim { return ClaimOf(call.Group{Function: "f", Name: strconv.Itoa(i % 10)}, "", 1) })
	if len(onePlayer) != 500 || len(oneGroup) != 250 || len(others) != 250 {
		t.Errorf("one player took %d, its group's other players %d, and other groups %d", len(onePlayer), len(oneGroup), len(others))
	}
	for _, c := range append(append(onePlayer, oneGroup...), others...) {
		p.Give(c)
	}
	if p.Used() != 0 || p.busy.Total() != 0 || p.groups != [buckets]int{} || len(p.players)+len(p.heavy) > 0 {
		t.Error("something is still held")
	}
}

func TestAFewPlayersCannotFillAPool(t *testing.T) {
	p := Pool{Limit: 4 << 20}
	own := func(player string, size int) Claim {
		return ClaimOf(call.Group{Function: "f", Name: player}, player, size)
	}
	for size := 1 << 20; size >= 512; size /= 2 {
		for player := range 20 {
			for p.Take(own(strconv.Itoa(player), size)) {
			}
		}
	}
	if !p.Take(own("modest", 600)) || p.Used() > p.Limit {
		t.Errorf("twenty players hold %d of %d bytes", p.Used(), p.Limit)
	}
}

func TestBusyGroupsLeaveRoomForOthersLargeCalls(t *testing.T) {
	for _, groups := range []int{1, 2} {
		p := Pool{Limit: 4 << 20}
		claim := func(group, player string, size int) Claim {
			return ClaimOf(call.Group{Function: "f", Name: group}, player, size)
		}
		for i := range 600 {
			p.Take(claim(strconv.Itoa(i%groups), strconv.Itoa(i), 8500))
		}
		for range 100 {
			p.Take(claim("mallory", "mallory", 20_000))
		}
		if !p.Take(claim("ann", "ann", 20_000)) || !p.Take(claim("bob", "bob", 300_000)) {
			t.Errorf("beside %d busy groups, a first call was refused with %d of %d bytes held", groups, p.Used(), p.Limit)
		}
	}
}

func TestABusyGroupLeavesRoomInOtherLanes(t *testing.T) {
	sums := quota.Sums{Totals: quota.Totals{}}
	busy, quiet := Pool{Limit: 31 << 20}, Pool{Limit: 31 << 20}
	busy.Share("calls", sums.Share)
	quiet.Share("calls", sums.Share)
	for i := range 3000 {
		busy.Take(ClaimOf(call.Group{Function: "f", Name: "hot"}, strconv.Itoa(i%600), 8500))
	}
	if !quiet.Take(ClaimOf(call.Group{Function: "f", Name: "own"}, "lone", 200_000)) {
		t.Errorf("a large call finds no room beside %d bytes", quiet.Used())
	}
}

func TestEverMoreBusyGroupsStretchAPoolOnlySoFar(t *testing.T) {
	p := PoolOfBytes(4 << 20)
	for size := call.MaxArgumentBytes + 512; size > 512; size /= 2 {
		for i := range 1000 {
			name := strconv.Itoa(size + i)
			p.Take(ClaimOf(call.Group{Function: "f", Name: name}, name, size))
		}
	}
	if p.Used() > p.Limit+p.Reserve {
		t.Errorf("it holds %d bytes", p.Used())
	}
}

func TestBusyGroupsLeaveRoomForTheLargestCall(t *testing.T) {
	for mib := 4; mib < 16; mib++ {
		for groups := 1; groups <= 3; groups++ {
			p, own := PoolOfBytes(mib<<20), call.Group{Function: "f", Name: "own"}
			for i := range 3000 {
				p.Take(ClaimOf(call.Group{Function: "f", Name: strconv.Itoa(i % groups)}, strconv.Itoa(i), 8500))
			}
			if !p.Take(ClaimOf(own, "ann", call.MaxArgumentBytes+50_000)) || !p.Take(ClaimOf(own, "bob", 20_000)) {
				t.Errorf("beside %d busy groups, a call was refused with %d of %d bytes held", groups, p.Used(), p.Limit)
			}
		}
	}
}
