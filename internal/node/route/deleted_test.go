package route

import (
	"testing"

	"tagalong/internal/wire"
)

func TestAnAnswerOfADeletedGroupMustSayWhy(t *testing.T) {
	if wire.Decode(wire.Encode(&Answer{Deleted: true}), new(Answer)) == nil || wire.Decode(wire.Encode(Ended("f/g")), new(Answer)) != nil {
		t.Error("only one with an error may be taken")
	}
}
