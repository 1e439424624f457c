package replay

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/replay/report"
)

const (
	draftEvery = 10 * time.Second
	// An attempt is recorded when it ends, which for one at a silent entry is when its client gives the connection up.
	longestAttempt = time.Minute
)

// saveDrafts keeps a part's report and history on disk as the run goes, so that its death loses only the last seconds.
func (r *run) saveDrafts(notePlay func()) error {
	var drafter report.Drafter
	for at := time.Duration(0); r.Draft != "" && at < r.Duration && r.waitUntil(at); at += draftEvery {
		notePlay()
		if err := r.saveDraft(&drafter); err != nil {
			return fmt.Errorf("save the record so far: %w", err)
		}
	}
	return nil
}

func (r *run) saveDraft(drafter *report.Drafter) (err error) {
	now := time.Since(r.start)
	draft := report.Draft{Part: r.Part.Index + 1, Seconds: now.Seconds(), At: time.Now()}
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

// salvage copies the histories of a run in which generators died, leaving out what can't be judged without their last writes:
// their own calls, and all to groups that players share, from a time by which they had recorded every attempt.
func salvage(histories []string, t *report.Tally, dir string) (copies []string, _ error) {
	earliest := slices.MinFunc(t.Drafts, func(a, b report.Draft) int { return a.At.Compare(b.At) })
	cut := history.Time(earliest.At.Add(-longestAttempt).UnixNano())
	travelled := calledBySeveral(histories)
	shared := func(group string) bool { return isShared(group) || travelled[group] }
	for i, path := range histories {
		copies = append(copies, filepath.Join(dir, fmt.Sprint(i, history.CompressedSuffix)))
		part := partOf(path, t.Run.Parts)
		died := part == 0 || slices.ContainsFunc(t.Drafts, func(d report.Draft) bool { return d.Part == part })
		if err := copyUntil(path, copies[i], cut, died, shared); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

// calledBySeveral finds the groups that several histories name, as those of a traveller who was handed from part to part.
func calledBySeveral(histories []string) map[string]bool {
	caller, several := map[string]string{}, map[string]bool{}
	for _, path := range histories {
		_ = history.Lines(path, func(_ int, line []byte) error { // a dead part's file breaks off
			if record, err := history.Decode(line); err == nil && record.Op != nil {
				group := record.Op.Group
				if earlier, called := caller[group]; called && earlier != path {
					several[group] = true
				}
				caller[group] = path
			}
			return nil
		})
	}
	return several
}

// partOf finds who recorded a history, by how it numbers its sessions. It is zero if there is none.
func partOf(path string, parts int) (part int) {
	found := errors.New("found")
	_ = history.Lines(path, func(_ int, line []byte) error {
		if record, err := history.Decode(line); err == nil && record.Op != nil && record.Op.Client != 0 {
			part = int(record.Op.Client%uint64(parts)) + 1
			return found
		}
		return nil
	})
	return part
}

func copyUntil(from, to string, cut history.Time, died bool, shared func(group string) bool) error {
	var out *history.Writer
	err := history.Lines(from, func(_ int, line []byte) error {
		record, err := history.Decode(line)
		switch op := record.Op; {
		case err != nil:
		case record.Header != nil && out == nil:
			out, err = history.Create(to, record.Header.ClockError)
		case record.Function != nil:
			out.Function(*record.Function)
		case record.Group != nil:
			out.Group(*record.Group)
		case record.DiskLoss != nil:
			out.DiskLoss(*record.DiskLoss)
		case op == nil:
		case op.End < cut || !died && !shared(op.Group):
			out.Op(*op)
		case op.Start < cut && !isRead(op.Method): // an earlier read may have seen it, but its answer may show a write that is left out
			out.Op(history.Op{Group: op.Group, ID: op.ID, Method: op.Method, Argument: op.Argument, Start: op.Start, End: op.End, Entry: op.Entry, Code: history.NoAnswer, MaybeApplied: true})
		}
		return err
	})
	if out == nil {
		return err
	} else if died { // its file breaks off
		err = nil
	}
	return errors.Join(err, out.Close())
}

// isShared reports whether players of several parts may write a group, given as FUNCTION/GROUP.
func isShared(group string) bool {
	function, _, _ := strings.Cut(group, "/")
	return sampleOf(function) == "score" || sampleOf(function) == "presence"
}
