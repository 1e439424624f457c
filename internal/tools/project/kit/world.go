package kit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"tagalong/guest/guesttest"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

// world does what one test asks.
type world struct {
	ctx       context.Context
	modules   *modules
	send      func(reply)
	responses chan request

	busy sync.Mutex // guards the rest
	*guesttest.World
	serving int // the request's ID
	log     []string
	drains  map[string]func() // by function
	watches []func()          // which stop them
	config  function.Config
	fuel    uint64 // that its functions have burnt
}

func newWorld(ctx context.Context, modules *modules, send func(reply)) *world {
	w := &world{ctx: ctx, modules: modules, send: send, responses: make(chan request), drains: map[string]func(){}, config: function.Config{}}
	w.World = guesttest.NewForCompiled(ctx, func(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) })
	return w
}

func (w *world) serve(r request) {
	if r.Op == "respond" {
		w.responses <- r
		return
	}
	w.busy.Lock()
	defer w.busy.Unlock()
	w.serving, w.Hold = r.ID, r.Hold
	value, err := w.do(r)
	w.reply(reply{Value: value, Error: failureOf(err)})
}

func (w *world) reply(r reply) {
	r.ID, r.Now, r.Log, w.log = w.serving, w.Now().UnixMilli(), w.log, nil
	w.send(r)
}

func (w *world) do(r request) (any, error) {
	switch r.Op {
	case "deploy":
		return nil, badRequest(w.deploy(r.Path, r.Name))
	case "call":
		if len(r.Argument) > call.MaxArgumentBytes {
			return nil, &failure{call.TooLarge, fmt.Sprintf("the argument is larger than %d bytes", call.MaxArgumentBytes)}
		}
		return w.CallBy(r.Caller, r.Group, r.Method, r.Argument)
	case "attend":
		stop, err := w.Attend(r.Name, r.Group, r.Argument)
		w.watches = append(w.watches, stop)
		return len(w.watches), err
	case "stopWatch":
		w.watches[r.Watch-1]()
	case "fuel":
		return w.fuel, nil
	case "seed":
		return nil, badRequest(w.Seed(r.Group, r.Keys, r.Before))
	case "dump":
		return w.Dump(r.Group), nil
	case "delete":
		w.Delete(r.Group)
	case "advance":
		w.Advance(time.Duration(r.Ms) * time.Millisecond)
	case "setConfig":
		if delete(w.config, r.Name); r.Argument != "" {
			return nil, badRequest(w.config.Set(r.Name, function.ConfigValue{Value: []byte(r.Argument)}, w.Now()))
		}
	case "deliver":
		return w.Deliver(), nil
	case "failed":
		return w.Failed(), nil
	case "changes":
		return w.Changes(r.Name), nil
	case "fillFeed":
		w.drains[r.Name] = w.FillFeed(r.Name)
	case "drainFeed":
		if drain := w.drains[r.Name]; drain != nil {
			drain()
		}
	case "endpoint":
		w.Endpoint(r.Name, w.endpoint(r.Name))
	default:
		return nil, badRequest(fmt.Errorf("this tagalong is older than the test kit, and doesn't know %q", r.Op))
	}
	return nil, nil
}

// deploy gives each function of a module its own name, unless one is given.
func (w *world) deploy(path, name string) error {
	m, err := w.modules.build(w.ctx, path)
	if err != nil {
		return err
	}
	names := []string{name}
	if name == "" {
		names = slices.Sorted(maps.Keys(m.Functions))
	}
	for _, name := range names {
		code, manifest, err := m.Function(name)
		if err == nil {
			err = w.DeployCompiled(name, w.compiled(code, manifest))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type httpRequest struct {
	Endpoint string            `json:"endpoint"`
	Method   string            `json:"method"`
	Path     string            `json:"path"`
	Headers  map[string]string `json:"headers"`
	Body     []byte            `json:"body"`
}

// endpoint has the test answer.
func (w *world) endpoint(name string) http.HandlerFunc {
	return func(out http.ResponseWriter, in *http.Request) {
		body, _ := io.ReadAll(in.Body) // it is in memory
		headers := map[string]string{}
		for header := range in.Header {
			headers[header] = in.Header.Get(header)
		}
		w.reply(reply{HTTP: &httpRequest{name, in.Method, in.URL.RequestURI(), headers, body}})
		response := <-w.responses
		out.WriteHeader(response.Status)
		_, _ = out.Write(response.Body)
	}
}

func badRequest(err error) error {
	if refusal, ok := errors.AsType[*call.Error](err); ok {
		return &failure{refusal.Code, refusal.Detail}
	} else if err != nil {
		return &failure{call.BadRequest, err.Error()}
	}
	return nil
}

// failureOf gives an error the code that a client would see.
func failureOf(err error) *failure {
	cause, coded := errors.AsType[*failure](err)
	switch {
	case err == nil:
		return nil
	case coded:
		return &failure{cause.Code, err.Error()}
	case errors.Is(err, guesttest.ErrForbidden):
		return &failure{call.Forbidden, "the method is closed to this player"}
	case errors.Is(err, guesttest.ErrFeedFull):
		return &failure{call.Overloaded, err.Error()}
	case errors.Is(err, guesttest.ErrNotFound):
		return &failure{call.NotFound, err.Error()}
	}
	return &failure{call.FunctionError, err.Error()}
}
