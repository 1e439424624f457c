package main

import (
	"fmt"
	"strings"
)

// A city has the same nodes in each of its metros. Its edges come two to a domain.
type city struct {
	metros, regionals, edges int
	edgeToRegional, perKm    float64 // with neither, there are no delays at all
	lastMiB                  int     // the last edge's memory, if not the default
	quiet                    bool    // only the faults' own calls are made
	crowd                    int     // groups that are called without pause, and backed up meanwhile
	faults                   string  // the kinds to draw from, if not all
	books                    bool    // ledgers pay each other, and the product's clients write to them
	oneCore                  bool    // all its nodes share one
}

var cities = map[string]city{
	"minimal":   {metros: 1, regionals: 3, edges: 2, edgeToRegional: 10, perKm: 0.25},
	"far":       {metros: 3, regionals: 1, edges: 6, edgeToRegional: 20, perKm: 0.5},
	"memory128": {metros: 1, regionals: 3, edges: 2, edgeToRegional: 10, perKm: 0.25, lastMiB: 128},
	"memory256": {metros: 1, regionals: 3, edges: 2, edgeToRegional: 10, perKm: 0.25, lastMiB: 256},
	"quiet":     {metros: 1, regionals: 3, edges: 6, edgeToRegional: 20, perKm: 0.5, quiet: true, faults: "rewind"},
	"crowded":   {metros: 1, regionals: 3, edges: 1, edgeToRegional: 2, lastMiB: 128, crowd: 12000},
	"twice":     {metros: 1, regionals: 3, edges: 10, edgeToRegional: 20, perKm: 0.5, quiet: true, faults: "twice"},
	"sudden":    {metros: 1, regionals: 3, edges: 10, edgeToRegional: 20, perKm: 0.5, quiet: true, faults: "sudden"},
	"busy":      {metros: 1, regionals: 3, edges: 1, edgeToRegional: 2, crowd: 4000, faults: "stall,stall,stutter,beside,pause,isolate,wipe"},
	"damage":    {metros: 1, regionals: 3, edges: 2, edgeToRegional: 2, faults: "damage"},
	"restarts":  {metros: 1, regionals: 3, edges: 6, edgeToRegional: 10, perKm: 0.25, faults: "beside,beside,stopped,rolling"},
	"books": {metros: 1, regionals: 3, edges: 4, edgeToRegional: 10, perKm: 0.25, books: true,
		faults: "kill,pause,isolate,oneway,split,cutoff,storm,stutter,killall,beside,wipe,restore,damage"},
	"overload":   {metros: 1, regionals: 3, edges: 2, edgeToRegional: 10, perKm: 0.25, oneCore: true},
	"go":         {metros: 1, regionals: 3, edges: 2, edgeToRegional: 10, perKm: 0.25},
	"typescript": {metros: 1, regionals: 3, edges: 2, edgeToRegional: 10, perKm: 0.25},
	"fleet":      {metros: 3, regionals: 2, edges: 17, edgeToRegional: 10, perKm: 0.25},
	"fleet100":   {metros: 3, regionals: 3, edges: 34, edgeToRegional: 10, perKm: 0.25},
	"instant":    {metros: 1, regionals: 3, edges: 6},
}

func (c city) toml() string {
	var b strings.Builder
	if c.edgeToRegional > 0 {
		fmt.Fprintf(&b, "[round_trip_ms]\nradio = 12\nsame_domain = 1.5\nedge_to_edge = 3\nper_km = %v\nedge_to_regional = %v\n"+
			"regional_to_regional = 2\nbetween_metros = 16\njitter = 1\n", c.perKm, c.edgeToRegional)
	}
	for m, metro := range []string{"north", "south", "west"}[:c.metros] {
		row := func(name, kind, domain string, place int) {
			fmt.Fprintf(&b, "\n[[node]]\nname = \"%c-%s\"\nkind = %q\nmetro = %q\ndomain = \"%c-%s\"\nlat = %d\nlon = %.2f\n",
				metro[0], name, kind, metro, metro[0], domain, 52-2*m, 13.4+0.02*float64(place))
		}
		for i := range c.regionals {
			row(fmt.Sprint("r", i+1), "regional", fmt.Sprint("dc", i+1), -5*i)
		}
		for i := range c.edges {
			row(fmt.Sprint("e", i+1), "edge", fmt.Sprint("hub", i/2+1), i)
		}
	}
	if c.lastMiB > 0 {
		fmt.Fprintln(&b, "memory_mib =", c.lastMiB)
	}
	return b.String()
}
