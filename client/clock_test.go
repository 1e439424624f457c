package client

import (
	"testing"
	"time"

	"tagalong/internal/api/schema"
)

func TestTheClockGoesOnWhileTheDeviceSleeps(t *testing.T) {
	c := &newWeb(Config{}).clock
	awake, before := c.uptime, c.now()
	c.uptime = func() time.Duration { return awake() + time.Hour }
	dated, _ := schema.TimeOfID(new(risingIDs).next(c.now()))
	if min(c.now().Sub(before), dated.Sub(before)) < time.Hour {
		t.Errorf("an hour after %v it is %v, and an ID says %v", before, c.now(), dated)
	}
}
