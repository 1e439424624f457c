package sandbox

import "tagalong/internal/sandbox/collation"

const maxCollatedBytes = 64 << 10

func (in *instance) collate(a []uint64) {
	x, y := in.bounded(a[0], a[1], maxCollatedBytes, "a text to compare"), in.bounded(a[2], a[3], maxCollatedBytes, "a text to compare")
	in.charge(collateFuel * (len(x) + len(y)))
	order, err := collation.Compare(x, y, collation.Options(a[4]))
	if err != nil {
		in.fail("localeCompare can't order %.40q and %.40q: %v. Comparing with < and > orders any texts, as in (a, b) => a < b ? -1 : a > b ? 1 : 0", x, y, err)
	}
	a[0] = uint64(uint32(order))
}
