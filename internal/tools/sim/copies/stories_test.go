package copies

import "testing"

func TestStories(t *testing.T) { Stories.Play(t) }
