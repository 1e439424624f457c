package overload

import "tagalong/internal/tools/sim/stage"

// only leaves the other cells without calls.
func only(d *stage.District, c *stage.Cell) *stage.Cell {
	for _, other := range d.Cells {
		other.Busy = 0
	}
	c.Busy = 1
	return c
}
