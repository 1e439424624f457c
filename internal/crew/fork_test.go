package crew

import (
	"sync"
	"testing"
)

func TestAForksStepsRunAtOnce(t *testing.T) {
	var c Crew
	c.SetCores(3)
	for range 200 {
		var met sync.WaitGroup
		var runs [4]int
		met.Add(len(runs))
		c.Fork(len(runs), func(i int) {
			met.Done()
			met.Wait()
			runs[i]++
		})
		if runs != [4]int{1, 1, 1, 1} {
			t.Fatalf("the steps had run %v times", runs)
		}
	}
}

func TestAForkNeedsNoFreeWorker(t *testing.T) {
	c, release := occupied()
	defer release()
	var runs [4]int
	if c.Fork(len(runs), func(i int) { runs[i]++ }); runs != [4]int{1, 1, 1, 1} {
		t.Errorf("the steps ran %v times", runs)
	}
}
