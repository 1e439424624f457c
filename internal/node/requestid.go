package node

import (
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// RequestIDText gives a run's request ID as its client wrote it, or nothing if none did.
func RequestIDText(id function.RequestID) string { return state.RequestID(id).Text() }
