package transport

import "time"

// Conditions make a local or test cluster's network behave like a city's. The zero value changes nothing.
type Conditions struct {
	// RoundTrip gives the delay to inject between this node and a peer. Both must be told the same.
	RoundTrip func(peer string) time.Duration
	// Jitter is a uniform extra of up to this much on each round trip.
	Jitter time.Duration
	// LinkMbit caps what the node sends, and what it receives, in Mbit/s.
	LinkMbit float64
	// Switchboard is the path of the file that says which links are cut.
	Switchboard string
}
