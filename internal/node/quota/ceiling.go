package quota

import "math/bits"

// Ceiling is how full a pool may get by the claim of one who would then hold so many units of it.
// It falls by a sixteenth with each doubling of those, for so many steps at most. So whoever holds little is refused
// only once a crowd that holds as little has filled the steps above. See journal/decisions/overload/budgets-cost-their-largest-holders.md.
func Ceiling(limit, units, steps int) int {
	return limit - limit*min(bits.Len(uint(units)), steps)/16
}

// Outweighs is what a holder must have more than, to lose room to one that would hold so much. Equals would only take turns at losing.
func Outweighs(held int) int { return held + held/4 }
