package replay

import (
	"fmt"
	"os"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/report"
)

const draftEvery = 10 * time.Second

// saveDrafts keeps a part's report on disk as the run goes, so that its death loses only the last seconds' counts.
func (r *run) saveDrafts(notePlay func()) error {
	if r.Draft == "" {
		return nil
	}
	drafter := report.Drafter{Teams: r.teams()}
	for at := -lead / 4; at < r.Duration && r.waitUntil(at); at += draftEvery {
		notePlay()
		if err := r.saveDraft(&drafter); err != nil {
			return fmt.Errorf("save the record so far: %w", err)
		}
	}
	return nil
}

func (r *run) saveDraft(drafter *report.Drafter) (err error) {
	now := time.Since(r.start)
	draft := report.Draft{Part: r.Part.Index + 1, Seconds: now.Seconds()}
	if err := r.recorder.flush(); err != nil {
		return err
	}
	var text []byte
	r.ledger.update(func(t *report.Tally) { text, err = drafter.Encode(t, draft, now-call.DefaultTimeout-time.Second) })
	if err == nil {
		err = os.WriteFile(r.Draft+".new", text, 0o666)
	}
	if err != nil {
		return err
	}
	return os.Rename(r.Draft+".new", r.Draft)
}

// teams names the groups whose totals this part may add to, and others too.
func (r *run) teams() (names []string) {
	if r.game == nil {
		return nil
	}
	seen := map[int]bool{}
	for _, p := range r.game.everyone {
		if team := r.game.world.Team(p.number); !seen[team] {
			seen[team], names = true, append(names, r.game.score(team).String())
		}
	}
	return names
}
