package project

import (
	"encoding/json"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

const directEval = "direct-eval" // the bundler's name for its warning

// refuseEvals gives an error for each direct eval, which would look names up among the bundler's.
// It spares CommonJS packages: the bundler keeps the names of such a file, and their users can't change them.
func refuseEvals(built esbuild.BuildResult) (faults []esbuild.Message) {
	var bundled struct {
		Inputs map[string]struct{ Format string }
	}
	_ = json.Unmarshal([]byte(built.Metafile), &bundled) // there is none after an error
	for _, warning := range built.Warnings {
		if warning.ID != directEval {
			continue
		}
		if file := warning.Location.File; !strings.Contains(file, "node_modules/") || bundled.Inputs[file].Format == "esm" {
			faults = append(faults, esbuild.Message{
				Text:     "a direct eval is not supported, since bundling renames variables",
				Location: warning.Location,
				Notes:    []esbuild.Note{{Text: `Pass it what it needs, as in new Function("a", "return a + 1")(a), or use (0, eval)(text), which sees only globals.`}},
			})
		}
	}
	return faults
}
