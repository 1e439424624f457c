package operate

import (
	"errors"
	"testing"

	"tagalong/client"
)

func TestAChangeThatIsMadeOnceGoesOnOnlyPastAttemptsThatAppliedNothing(t *testing.T) {
	outcomes := []error{&client.Error{Code: client.NoQuorum}, &client.Error{Code: client.Timeout, MaybeApplied: true}, nil}
	attempts := 0
	err := Connect([]string{"http://unused"}, "").ChangeOnce(t.Context(), func(*client.Admin) error {
		attempts++
		return outcomes[attempts-1]
	})
	if attempts != 2 || !errors.Is(err, ErrUnknownOutcome) {
		t.Errorf("%d attempts gave %v", attempts, err)
	}
}
