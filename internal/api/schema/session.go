package schema

import (
	"tagalong/internal/call"
	"tagalong/internal/session"
)

// FitSession shortens a request's list of tokens, if it is too long for a call. That work is first paid for, once for each MaxSessionBytes.
func FitSession(req *call.Request, pay func() *call.Error) *call.Error {
	if !session.NeedsFolding(req.Session) {
		return nil
	}
	for range len(req.Session) / MaxSessionBytes {
		if err := pay(); err != nil {
			return err
		}
	}
	req.Session = session.Fold(req.Session)
	return nil
}
