package kit

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/outbound"
	"tagalong/internal/sandbox"
)

// compiled runs a function's calls in the sandbox, and hands their effects to the world.
func (w *world) compiled(code function.Code, manifest function.Manifest) guesttest.Compiled {
	declared, _ := json.Marshal(manifest) // it was read from JSON
	return guesttest.Compiled{Manifest: declared, Serve: func(r guesttest.Run) ([]byte, error) {
		name, group, _ := strings.Cut(r.Group, "/")
		run := w.modules.box.Run(&function.Invocation{
			Code: code, Group: call.Group{Function: name, Name: group}, Method: r.Method, Write: manifest.Methods[r.Method].Write,
			Argument: r.Argument, Caller: call.Caller{Kind: call.CallerKind(r.Caller.Kind), ID: r.Caller.ID},
			Now: time.UnixMilli(r.Now()), Seed: r.Uint64(), SkippedTicks: r.SkippedTicks(), State: sandbox.StateOf(r.Keys), Config: w.config,
		})
		w.fuel += run.Fuel
		for _, line := range run.Log {
			r.Log(line)
		}
		if run.Err != nil {
			return nil, &failure{run.Err.Code, run.Err.Detail}
		}
		for _, effect := range run.Effects {
			apply(effect, r)
		}
		return run.Result, nil
	}}
}

func apply(e function.Effect, r guesttest.Run) {
	switch {
	case e.Op == function.Put && e.At == 0:
		r.Put(e.Key, e.Value)
	case e.Op == function.Put:
		r.PutFor(e.Key, e.Value, e.At-r.Now())
	case e.Op == function.Delete:
		r.Delete(e.Key)
	case e.Op == function.Add, e.Op == function.AddFor:
		r.Add(e.Key, e.N, e.At)
	case e.Op == function.Send && e.To.Function == outbound.Function:
		sent := outbound.RequestIn(e.Value)
		endpoint, ticket := outbound.CutTicket(e.To.Name)
		r.Request(guest.Request{
			Endpoint: endpoint, Method: sent.Method, Path: sent.Path, ContentType: sent.ContentType, Body: sent.Body, OnResponse: e.Key, Context: sent.Context,
			InOrder: ticket == "", GiveUpAfter: max(time.UnixMilli(ticket.Deadline()).Sub(time.UnixMilli(r.Now())), 0),
		})
	case e.Op == function.Send && e.Key == "":
		r.Send(e.To.Function, e.To.Name, e.Method, e.Value)
	case e.Op == function.Send:
		r.SendOr(e.To.Function, e.To.Name, e.Method, e.Value, e.Key)
	case e.Op == function.SetTimer:
		r.SetTimer(e.Key, e.Method, e.Value, e.At, e.N)
	case e.Op == function.CancelTimer:
		r.CancelTimer(e.Key)
	default:
		panic(fmt.Sprint("the test kit doesn't know the effect ", e.Op))
	}
}
