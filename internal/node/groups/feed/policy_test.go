package feed

import (
	"encoding/json"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// readerHistory is the catalog of one function, whose versions each name a reader or don't.
type readerHistory struct {
	versions []function.Deployment
	settings service.FeedSettings
}

func (h *readerHistory) Version() version.Cluster              { return version.Fifth }
func (h *readerHistory) Current(string) *function.Deployment   { return &h.versions[len(h.versions)-1] }
func (h *readerHistory) Versions(string) []function.Deployment { return h.versions }

func (h *readerHistory) Setting(string) []byte {
	stored, _ := json.Marshal(h.settings)
	return stored
}

func TestADropEndsWithTheReadersName(t *testing.T) {
	// N names the reader, and L leaves it out. D drops it, and O does so as earlier releases did.
	for steps, dropped := range map[string]bool{"ND": true, "LNDN": true, "NDLN": false, "NLND": true, "NDLNDN": true, "LNON": true, "NOLN": false} {
		var h readerHistory
		for _, step := range steps {
			switch step {
			case 'N':
				h.versions = append(h.versions, function.Deployment{Manifest: function.Manifest{FeedReaders: []string{"warehouse"}}})
			case 'L':
				h.versions = append(h.versions, function.Deployment{})
			case 'D':
				h.settings.SetDropped("warehouse", true, uint64(len(h.versions)))
			case 'O':
				h.settings.Dropped = []string{"warehouse"}
			}
		}
		if p := NewPolicies(&h, func() uint64 { return 1 }, ShardBytes)("f"); len(p.Dropped) > 0 != dropped {
			t.Errorf("after %s, the dropped readers are %q", steps, p.Dropped)
		}
	}
}
