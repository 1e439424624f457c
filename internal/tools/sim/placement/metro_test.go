package placement

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim/stage"
)

const playersPerEdge, callsPerEdge = 3333, 500

func team(number int) *stage.Player {
	return &stage.Player{Group: stage.Named("score", "team"+strconv.Itoa(number))}
}

func tile(number int32) *stage.Player {
	return &stage.Player{Group: stage.Named("presence", "tile"+strconv.Itoa(int(number)))}
}

func firstMetro(c *city.City) {
	first := c.Nodes[0].Metro
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n member.Profile) bool { return n.Metro != first })
}

func TestOneReadEarnsACopyOnlyIfItsOwnerIsTooFarForTheNext(t *testing.T) {
	t.Parallel()
	for roundTrip, want := range map[float64]int64{8: 0, 11: 1} {
		d := stage.NewDistrict("far-6-dense", 1, func(c *city.City) { c.RoundTrips.EdgeToEdge, c.RoundTrips.PerKm = roundTrip, 0 })
		d.Must(t, func() {
			c := d.Cells[0]
			d.Call(c.Teams[0], c.Third, "get", func(time.Duration) {})
			if d.Pass(time.Second); stage.Status(c.Third).Copies != want {
				d.Failf("%v ms from the owner there are %d copies", roundTrip, stage.Status(c.Third).Copies)
			}
		})
	}
}
