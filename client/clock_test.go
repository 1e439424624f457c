package client

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/knownbug"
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

func TestAPlayerWhoseClockIsBehindGetsPastAStamp(t *testing.T) {
	var ids risingIDs
	stamp := time.Now()
	ids.passStamp(stamp.UnixMilli())
	knownbug.Shows(t, "slow-clock-never-passes-stamp", func() error {
		if dated, _ := schema.TimeOfID(ids.next(stamp.Add(-20 * time.Second))); !dated.After(stamp) {
			return fmt.Errorf("the new ID is %v before the stamp", stamp.Sub(dated))
		}
		return nil
	})
}
