package call

// Diversion is the percent of its clients that a slow entry asks to use their next one.
type Diversion struct {
	Own    uint8 // of those whose first entry it is
	Guests uint8 // of those for whom it stands in
}
