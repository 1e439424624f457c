package call

// Diversion is the percent of its clients that a slow entry asks to use their next one.
type Diversion struct {
	Own    uint8 // of those whose first entry it is
	Guests uint8 // of those for whom it stands in
}

// Drawn is what the Diversion comes to for one client, whose lot is from 0 to 99.
func (d Diversion) Drawn(lot uint8) (all Diversion) {
	if lot < d.Own {
		all.Own = 100
	}
	if lot < d.Guests {
		all.Guests = 100
	}
	return all
}
