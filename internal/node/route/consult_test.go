package route

import "testing"

func TestOnlyAnEmptyAnswerMeansThatThereIsNoEntry(t *testing.T) {
	if entry, err := entryIn(nil); entry != nil || err != nil {
		t.Errorf("an empty answer gives %v, %v", entry, err)
	}
	if entry, err := entryIn([]byte{1}); err == nil {
		t.Errorf("a broken answer gives %v", entry)
	}
}
