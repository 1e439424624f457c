package sim

import (
	"math/rand/v2"
	"slices"
)

// A Feature is something that a seed may draw. Most bugs lie where two meet, so each is drawn without regard to the others.
type Feature struct {
	Name   string
	chance float64
	from   uint64   // the first of a range of seeds that all have it
	Apart  []string // earlier features that rule it out

	plan   func(Plan, *rand.Rand) Plan
	ending func(*World) // is played once the faults have been judged, with faults and a judge of its own
	last   bool         // of the endings, since it leaves many groups behind
}

// The plays that take the place of clients amid faults. Their judges expect writes to be lost, or the time to stand still.
var otherPlays = []string{"frozen clocks", "recoveries"}

// Features are in the order in which they change a plan.
var Features = []Feature{
	{Name: "frozen clocks", chance: 0.025, from: ClocksFrom, plan: planWrongClocks},
	{Name: "recoveries", chance: 0.03, from: RecoveriesFrom, plan: Plan.withRecoveries, Apart: []string{"frozen clocks"}},
	{Name: "five regionals", chance: 0.07, from: FiveRegionalsFrom, plan: Plan.withFiveRegionals},
	{Name: "other levels", chance: 0.07, from: LevelsFrom, plan: Plan.withOtherLevels, Apart: otherPlays},
	{Name: "traders", chance: 0.07, from: TradeFrom, plan: Plan.withTraders, Apart: otherPlays},
	{Name: "tickets", chance: 0.05, from: TicketsFrom, plan: Plan.withTickets, Apart: otherPlays},
	{Name: "pursued upgrade", chance: 0.08, plan: Plan.withPursuedUpgrade, Apart: otherPlays},
	{Name: "feeds", chance: 0.12, from: FedFrom, plan: Plan.withFeeds},
	{Name: "local keys", chance: 0.08, from: SheetsFrom, plan: Plan.withSheets, Apart: otherPlays},
	{Name: "trusted disks", chance: 0.08, from: TrustedDisksFrom, plan: Plan.withTrustedDisks, Apart: otherPlays},
	{Name: "slips", chance: 0.07, from: SlipsFrom, plan: Plan.withSlips, Apart: append([]string{"pursued upgrade"}, otherPlays...)},
	// A causal write is saved on two disks, and a trusted disk never goes back.
	{Name: "two bad disks", chance: 0.07, from: TwoDisksFrom, plan: Plan.withTwoBadDisks, Apart: append([]string{"local keys", "trusted disks"}, otherPlays...)},
	{Name: "backstops", chance: 0.07, plan: Plan.withBackstops},
	{Name: "minted names", chance: 0.25, plan: func(p Plan, _ *rand.Rand) Plan { p.mints = true; return p }, Apart: otherPlays},

	{Name: "lottery", chance: 0.12, ending: func(w *World) { w.PlayLottery(Pick(w.Rand, w.Machines...), Pick(w.Rand, w.Machines...)) }},
	{Name: "life spans", chance: 0.16, ending: (*World).PlayLifespans},
	{Name: "restore", chance: 0.2, ending: (*World).playRestore},
	{Name: "ladder", chance: 0.16, ending: (*World).playLadder},
	{Name: "config", chance: 0.12, ending: (*World).PlayConfig},
	{Name: "stages", chance: 0.14, ending: (*World).PlayStages},
	{Name: "attendance", chance: 0.08, ending: (*World).playAttendance},
	{Name: "strain", chance: 0.08, from: StrainFrom, ending: (*World).playSomeStrains, last: true},
}

// RulesOut reports whether no seed has both features.
func (f Feature) RulesOut(other Feature) bool {
	return slices.Contains(f.Apart, other.Name) || slices.Contains(other.Apart, f.Name)
}

// FeaturesOf gives a seed those of its range, and what it draws of the rest.
func FeaturesOf(seed uint64) (drawn []Feature) {
	var own Feature
	for _, f := range Features {
		if f.from <= seed%BackstopsFrom && f.from > own.from {
			own = f
		}
	}
	rng := rand.New(rand.NewPCG(seed, 2))
	for _, f := range Features {
		lucky := rng.Float64() < f.chance && !f.RulesOut(own) && !slices.ContainsFunc(drawn, f.RulesOut)
		if lucky || f.Name == own.Name || f.Name == "backstops" && seed >= BackstopsFrom {
			drawn = append(drawn, f)
		}
	}
	return drawn
}

// playEndings takes them in any order, each in a whole cluster that has all that the others have left.
func (w *World) playEndings(features []Feature) {
	order := w.Rand.Perm(len(features))
	for _, last := range [...]bool{false, true} {
		for _, i := range order {
			if f := features[i]; f.ending != nil && f.last == last {
				w.Await(RepairWithin, w.Weakness)
				w.Tracef("world", "ENDING: %s", f.Name)
				f.ending(w)
				w.catchUpWithEnding()
			}
		}
	}
}
