package lanes

import "testing"

func TestStories(t *testing.T) { Stories.Play(t) }
