package operate

import (
	"testing"
	"time"

	"tagalong/internal/function"
)

func TestARestoredValueHoldsUntilTheNextBegins(t *testing.T) {
	now := time.Now()
	saved := function.Config{
		"price": {{Value: []byte("10")}, {Value: []byte("20"), From: now.Add(30 * time.Second)}},
		"over":  {{Value: []byte("1"), Until: now.Add(-time.Second)}},
		"own":   {{Value: []byte("1")}},
	}
	set := lackedValues(saved, function.Config{"own": {{Value: []byte("2")}}}, now)
	if len(set) != 2 || string(set[0].Value) != "10" || string(set[1].Value) != "20" {
		t.Errorf("it sets %v", set)
	}
}
