package operate

import (
	"fmt"
	"time"

	"tagalong/internal/service"
)

// slowMessage is well beyond a takeover, and well before a busy sender is full.
const slowMessage = 10 * time.Second

func (h *Health) noteBacklog() {
	var oldest service.Backlog
	var messages int64
	for _, n := range h.Nodes {
		if n.Status == nil || n.Status.Waiting == nil {
			continue
		}
		if messages += n.Status.Waiting.Messages; n.Status.Waiting.OldestMs > oldest.OldestMs {
			oldest = *n.Status.Waiting
		}
	}
	if age := time.Duration(oldest.OldestMs) * time.Millisecond; age >= slowMessage {
		h.note(fmt.Sprintf("%d messages are waiting, and one from %q to %q has for %v", messages, oldest.From, oldest.To, age.Round(time.Second)),
			"a sender that fills up refuses writes; see whether an earlier one fails (tagalong failed), or the receiver is out or slow")
	}
}
