package sandbox

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

const (
	versionsCounted = 6 // a staged one takes two
	maxCauseBytes   = 200
)

// outcomes counts how a method's runs have ended, for the last few versions to run.
type outcomes []versionOutcomes

type versionOutcomes struct {
	function.Outcomes
	crashedAt time.Duration
	cause     string
}

func (o *outcomes) note(inv *function.Invocation, err *call.Error) {
	v := o.of(inv.Version, inv.Staged)
	switch v.Runs++; {
	case err.Refused():
		v.Refusals++
	case err.Crashed():
		cause := firstLine(err.Detail)
		v.Crashes, v.crashedAt, v.cause = v.Crashes+1, monotonic(), strings.ToValidUTF8(cause[:min(len(cause), maxCauseBytes)], "")
	}
}

func (o *outcomes) of(version uint64, staged bool) *versionOutcomes {
	for i := len(*o) - 1; i >= 0; i-- {
		if v := &(*o)[i]; v.Version == version && v.Staged == staged {
			return v
		}
	}
	if len(*o) == versionsCounted {
		*o = slices.Delete(*o, 0, 1)
	}
	*o = append(*o, versionOutcomes{Outcomes: function.Outcomes{Version: version, Staged: staged}})
	return &(*o)[len(*o)-1]
}

func (o outcomes) counts() (counts []function.Outcomes) {
	for _, v := range o {
		counts = append(counts, v.Outcomes)
	}
	return counts
}

// crashing lists the versions in use that have crashed lately.
func (o outcomes) crashing(d *function.Deployment, method string) (found []function.Crashing) {
	for _, v := range o {
		if ago := monotonic() - v.crashedAt; v.Crashes > 0 && v.Version == d.Version && ago < function.CrashShowsFor {
			found = append(found, function.Crashing{Function: d.Name, Method: method, Version: v.Version, Staged: v.Staged, Crashes: v.Crashes, Ago: ago, Cause: v.cause})
		}
	}
	return found
}
