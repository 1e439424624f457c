package project

import (
	"encoding/json"
	"fmt"
)

// origins says where each line of a bundle came from. Every line has as many digits,
// so that the SDK finds one at once: any player may cause a crash, and a bundle may have 100,000 lines.
type origins struct {
	files   []string
	indexes map[string]int // of those
	places  []byte
}

// add takes the next line. The file of one that the bundler made up is empty.
func (o *origins) add(file string, line int) {
	const maxFiles, maxLines = 1<<16 - 1, 1<<24 - 1
	if _, known := o.indexes[file]; !known {
		o.indexes[file], o.files = len(o.files), append(o.files, file)
	}
	o.places = fmt.Appendf(o.places, "%04x%06x", min(o.indexes[file], maxFiles), min(line, maxLines))
}

// statement hands them to the SDK.
func (o *origins) statement() []byte {
	files, _ := json.Marshal(o.files)
	return fmt.Appendf(nil, `globalThis.__tagalong_origins = { files: %s, places: "%s" }`, files, o.places)
}
