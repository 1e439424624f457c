package service

// Backlog describes messages that have been sent, and have neither run nor failed.
type Backlog struct {
	Messages int64  `json:"messages"` // up to 10,000 for each sender
	OldestMs int64  `json:"oldest_ms"`
	From     string `json:"from"` // the sender of the oldest
	To       string `json:"to"`   // its receiver
}
