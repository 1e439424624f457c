//go:build !linux

package sandbox

import (
	"errors"
	"os"
)

// These hints are for Linux alone.

func giveWay()         {}
func runInBackground() {}

func fileInMemory() (*os.File, error) { return nil, errors.ErrUnsupported }

// namelessFile makes a file that no path leads to.
func namelessFile(string) (*os.File, error) {
	file, err := os.CreateTemp("", "tagalong-image-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	return file, err
}
