package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// youth is how long a minted name's group is likelier than not to be on its first voters. Clients drop spare names before then.
const youth = 15 * time.Minute

var errPutOff = call.Errorf(call.NoQuorum, "the directory has put off the group's birth, since its function's level or its nodes are changing, or a restore has begun")

// presumeNewborn sends a call with no route to the voters that its group's name was lately minted for, and reports whether it did.
// They bring the group into being if need be. If it has left them they say so, and the directory knows.
func (e *pendingCall) presumeNewborn() bool {
	if e.attempts > 0 || e.lookAt != 0 {
		return false
	}
	first, at, _ := e.router.Places.FirstEntry(e.call.Group)
	if first == nil || e.router.Time.Now().Sub(time.Unix(at, 0)).Abs() > youth {
		return false
	}
	if e.route = (session.Route{Voters: first.Nodes()}); e.mayBear() {
		e.call.Birth, e.call.Presumed = first, true
	}
	e.target = e.choose()
	return e.target != 0
}

func (e *pendingCall) mayBear() bool { return e.call.Op != Approach && !e.options.MustExist }

// question gives what to ask the directory: where the group is, or that it be born unless it has been.
// With an error, a miss doesn't show that the group is absent.
func (e *pendingCall) question() (method string, _ directory.Request, unsure *call.Error) {
	r, request := e.router, directory.Request{Group: e.call.Group}
	first, _, unsure := r.Places.FirstEntry(request.Group)
	switch {
	case unsure != nil || !e.mayBear():
	case first != nil && !mutant.On("directory's miss makes another group of a minted name"):
		// It may be alive and unlisted, so this is the only entry that it may get, and even a reader can't take it for absent.
		request.Entry, request.AtDefault = *first, true
		return directory.Birth, request, errPutOff
	case e.options.Create != 0:
		request.Entry = directory.Entry{Born: state.Dated(state.NewBorn(request.Group, r.Rand), r.Links.CatalogVersion()), Level: e.options.Create}
		voters := e.options.Voters
		if voters == nil || e.lastError == errPutOff {
			voters = r.Places.FirstVoters(request.Group)
		}
		if voters != nil {
			request.Entry.Config = state.ConfigOf(1, voters)
			request.AtDefault = e.options.AtDefault
			return directory.Birth, request, errPutOff
		}
	}
	return directory.Get, request, unsure
}

// mayHaveBorne reports whether the call may have given its name a group, and so a level, though it has reached no voter.
func (e *pendingCall) mayHaveBorne() bool {
	return (e.created || e.bearing && !e.route.Known()) && !e.call.Group.System()
}
