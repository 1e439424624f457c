//go:build !linux

package sandbox

import "os"

// These hints are for Linux alone.

func giveWay()         {}
func runInBackground() {}

// namelessFile makes a file that no path leads to.
func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tagalong-image-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	return file, err
}
