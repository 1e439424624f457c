package invoke

import (
	"slices"
	"time"
	"unicode/utf8"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
)

// CheckName refuses a name that no user's group can have.
func CheckName(group call.Group) *call.Error {
	switch {
	case group.Function == "" || group.Name == "":
		return call.Errorf(call.BadRequest, "a function's name and a group's name can't be empty")
	case len(group.Function) > call.MaxNameBytes || len(group.Name) > call.MaxNameBytes:
		return call.Errorf(call.TooLarge, "a name may have %d bytes at most", call.MaxNameBytes)
	case !utf8.ValidString(group.Name):
		return call.Errorf(call.BadRequest, "the group's name %q is not UTF-8", group.Name)
	}
	return nil
}

// Allows reports whether Resolve would agree at once.
func (iv *Invoker) Allows(group call.Group, method string, caller call.Caller) bool {
	_, err := Check(iv.Catalog.Current(group.Function), group, method, caller)
	return err == nil && CheckName(group) == nil && iv.Catalog.KnowsAccess()
}

// WasWrite reports whether any version of the function has let a caller use a method as a write.
func (iv *Invoker) WasWrite(group call.Group, name string, caller call.Caller) bool {
	return slices.ContainsFunc(iv.Catalog.Versions(group.Function), func(d function.Deployment) bool {
		method, _ := d.Method(name)
		return method.Write && !function.IsMigration(name) && method.Access.Allows(caller, group.Name)
	})
}

// everWas reports whether some version of a function has had the method as a write, or else as a read.
func (iv *Invoker) everWas(of, name string, write bool) bool {
	return slices.ContainsFunc(iv.Catalog.Versions(of), func(d function.Deployment) bool {
		method, ok := d.Method(name)
		return ok && method.Write == write
	})
}

// MayHaveWritten reports whether an earlier attempt at a job, perhaps under earlier code, may have been a write.
func (iv *Invoker) MayHaveWritten(job *Job) bool {
	return job.Write || iv.everWas(job.Group.Function, job.Method, true) && !mutant.On("a method that is a read has always been one")
}

// Resolve tells done whether a caller may use a method, or just the function if method is empty. It may do so at once.
// It refuses only after a read of the root, since this node's catalog may be behind.
func (iv *Invoker) Resolve(group call.Group, method string, caller call.Caller, timeout time.Duration, done func(*call.Error)) {
	check := func() *call.Error {
		d := iv.Catalog.Current(group.Function)
		if d != nil && method == "" {
			return nil
		}
		_, err := Check(d, group, method, caller)
		if err == nil && !iv.Catalog.KnowsAccess() {
			return call.Errorf(call.NoQuorum, "the credentials, and the access rules of %q, are over a day old", group.Function)
		}
		return err
	}
	if err := CheckName(group); err != nil || check() == nil {
		done(err)
		return
	}
	iv.Catalog.RefreshWithin(timeout, func(unread *call.Error) {
		err := check()
		if err != nil && unread != nil && !mutant.On("not found without reading the root") {
			err = call.Errorf(call.NoQuorum, "%s, as far as this node knows; the root is out of reach", err.Detail)
		}
		if err != nil && unread == nil && iv.Catalog.Unformed() {
			err = call.Errorf(call.NoQuorum, "%s, as far as this node knows; the root is waiting for three regionals to hold it", err.Detail)
		}
		done(err)
	})
}
