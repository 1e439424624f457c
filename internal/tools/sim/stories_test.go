package sim_test

import (
	"slices"

	"tagalong/internal/tools/sim/backups"
	"tagalong/internal/tools/sim/clocks"
	"tagalong/internal/tools/sim/consensus"
	"tagalong/internal/tools/sim/copies"
	"tagalong/internal/tools/sim/deploys"
	"tagalong/internal/tools/sim/disks"
	"tagalong/internal/tools/sim/lanes"
	"tagalong/internal/tools/sim/moves"
	"tagalong/internal/tools/sim/outages"
	"tagalong/internal/tools/sim/outbox"
	"tagalong/internal/tools/sim/sheets"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/tools/sim/stolen"
	"tagalong/internal/tools/sim/watches"
)

// allStories is for the tests that need every area. Each area plays its own.
func allStories() []stage.Story {
	return slices.Concat(
		consensus.Stories,
		outages.Stories,
		disks.Stories,
		moves.Stories,
		copies.Stories,
		sheets.Stories,
		outbox.Stories,
		backups.Stories,
		deploys.Stories,
		clocks.Stories,
		watches.Stories,
		stolen.Stories,
		lanes.Stories,
	)
}
