package intake

// Agree gives the queues of one node the gravest of their verdicts. They share its cores and its hub, on threads or not.
// So one that kept its long slices would take the time that the others give up, never fall far enough behind to refuse, and make all their calls late.
func Agree(queues []*Queue) {
	var all trend
	for _, q := range queues {
		all.adopt(&q.trend)
	}
	for _, q := range queues {
		q.trend.adopt(&all)
	}
}

func (t *trend) adopt(other *trend) {
	t.pressedUntil, t.outrunUntil = max(t.pressedUntil, other.pressedUntil), max(t.outrunUntil, other.outrunUntil)
	t.overloadedUntil, t.provenUntil = max(t.overloadedUntil, other.overloadedUntil), max(t.provenUntil, other.provenUntil)
}
