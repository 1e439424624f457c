// Package knownbug marks the tests of bugs that are still open.
package knownbug

import "testing"

// Shows runs the check of a promise that docs/known-issues.md lists as broken, under that name.
// The check gives an error while the promise is broken, and the test fails once it is kept. A set-up that fails must end the test itself.
func Shows(t *testing.T, name string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected to fail (%s): %v", name, err)
	} else {
		t.Errorf("%s no longer shows: make this an ordinary test, and take the bug off the known issues", name)
	}
}
