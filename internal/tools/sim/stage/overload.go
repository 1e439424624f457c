package stage

import "strconv"

// Unborn gives players whose groups have yet to be called.
func (t *Town) Unborn(n int) (players []*Player) {
	for range n {
		t.Born++
		players = append(players, &Player{Group: Named("kv", strconv.Itoa(t.Born))})
	}
	return players
}
