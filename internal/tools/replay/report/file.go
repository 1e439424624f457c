package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// IsHTML says whether Save would write a page to path.
func IsHTML(path string) bool { return strings.EqualFold(filepath.Ext(path), ".html") }

// Save writes the report to a file: a page if its name ends in .html, or else JSON.
func (r *Report) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if IsHTML(path) {
		return errors.Join(r.WriteHTML(file), file.Close())
	}
	out := json.NewEncoder(file)
	if r.Tally == nil { // a part's is for Merge, and would be several times as large
		out.SetIndent("", " ")
	}
	return errors.Join(out.Encode(r), file.Close())
}

// LoadPart reads the tally from the report of one part of a run.
func LoadPart(path string) (*Tally, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var saved struct {
		Format int
		Tally  *Tally
	}
	switch err := json.Unmarshal(data, &saved); {
	case err != nil:
		return nil, fmt.Errorf("%s is not a report: %w", path, err)
	case saved.Format != Format:
		return nil, fmt.Errorf("%s has format %d, and this program reads reports of format %d", path, saved.Format, Format)
	case saved.Tally == nil:
		return nil, fmt.Errorf("%s is not the report of a run with --part", path)
	}
	return saved.Tally, nil
}
