package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

var crashReport = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: ).*`)

// checkLogs finds the crashes that a later fault has hidden and, with a binary built with -race, the races.
func (c *cluster) checkLogs(found findings) error {
	return filepath.WalkDir(c.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != "up.log" && filepath.Base(filepath.Dir(path)) != "_logs" {
			return nil //nolint:nilerr // running nodes delete files
		}
		text, err := os.ReadFile(path)
		if report := crashReport.Find(text); report != nil {
			found.add(answers, "%s has %q", path, report)
		}
		return err
	})
}
