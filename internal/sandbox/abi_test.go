package sandbox

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/sandbox/wasm"
	"tagalong/internal/version"
)

// oldestImports are those of the release before this one. Add to them only when the oldest supported version rises.
var oldestImports = strings.Fields(`input take caller_kind now skipped_ticks random seed get_value scan_values put_value put_for count scan_counts
	top_counts rank_count near_values add add_for delete get scan put send send_or request set_timer cancel_timer json_decode json_encode collate
	log result fail crash config top_after count_ahead request_alone`)

func TestEveryImportIsSpecifiedAndANewOneWaitsForTheUpgrade(t *testing.T) {
	page, err := os.ReadFile("../../docs/internals/abi.md")
	if err != nil {
		t.Fatal(err)
	}
	for name := range abi {
		if !strings.Contains(string(page), "`"+name+"(") && !strings.Contains(string(page), "`"+name+"`") {
			t.Errorf("docs/internals/abi.md doesn't specify %s", name)
		}
		module := wasm.Module{Imports: []wasm.Import{{Name: name}}}
		if !slices.Contains(oldestImports, name) && module.Needs() != version.Supported().Latest {
			t.Errorf("%s is new, so wasm/needs.go must give its version", name)
		}
	}
}
