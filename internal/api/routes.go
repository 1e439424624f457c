package api

import (
	"cmp"
	_ "embed"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

//go:embed openapi.yaml
var openAPI []byte

// audience says whose tokens an endpoint takes.
type audience = role

const (
	anyone    audience = 0 // with a token or without
	adminOnly          = admin
	callers            = admin | gameServer | player
)

// A route matches a path segment by segment. "{name}" takes any one segment, and a final "..." the rest.
//
// http.ServeMux won't do: it redirects paths with "." or ".." in them and doesn't match a segment "%2F", and those are names here.
type route struct {
	method   string
	segments []string
	audience audience
	current  bool // it first reads the root
	serve    func(*exchange) *call.Error
}

const callRoute = 0

func (s *Server) endpoints() []route {
	at := func(pattern string, who audience, serve func(*exchange) *call.Error) route {
		method, path, _ := strings.Cut(pattern, " ")
		return route{method, strings.Split(path, "/"), who, who == adminOnly, serve}
	}
	// These change nothing, and are needed most when the root is out of reach.
	always := func(pattern string, serve func(*exchange) *call.Error) route {
		r := at(pattern, adminOnly, serve)
		r.current = false
		return r
	}
	routes := []route{
		callRoute: at("POST /v1/call/{function}/{group}/{method}", callers, s.call),
		at("GET "+record.Path, anyone, s.openSocket), // browsers can't set its headers, so its first record has the token
		at("GET /v1/entries", callers, s.entries),
		at("POST /v1/names/{function}", callers, s.mintNames),

		at("GET /v1/groups/{function}", adminOnly, s.atRegional(s.listGroups)),
		at("PUT /v1/groups/{function}/{group}", adminOnly, onGroup(s.createGroup)),
		always("GET /v1/groups/{function}/{group}", onGroup(s.inspectGroup)),
		at("DELETE /v1/groups/{function}/{group}", adminOnly, s.groupAtRegional(onGroup(s.deleteGroup))),
		at("POST /v1/groups/{function}/{group}/move", adminOnly, s.groupAtRegional(onGroup(s.moveGroup))),
		always("GET /v1/groups/{function}/{group}/archive", s.groupAtRegional(onGroup(s.sendArchive(service.Node.Export)))),
		always("GET /v1/groups/{function}/{group}/remains", onGroup(s.sendArchive(service.Node.Remains))),
		at("PUT /v1/groups/{function}/{group}/archive", adminOnly, s.groupAtRegional(onGroup(s.importGroup))),
		at("PUT /v1/groups/{function}/{group}/contents", adminOnly, s.groupAtRegional(onGroup(s.patchGroup))),
		at("POST /v1/groups/{function}/{group}/revive", adminOnly, s.groupAtRegional(onGroup(s.reviveGroup))),
		at("PUT /v1/groups/{function}/{group}/hold", adminOnly, s.groupAtRegional(onGroup(s.holdMessages))),
		always("GET /v1/groups/{function}/{group}/failed", s.groupAtRegional(s.review(service.ListFailed))),
		at("POST /v1/groups/{function}/{group}/failed/retry", adminOnly, s.groupAtRegional(s.review(service.RetryFailed))),
		at("POST /v1/groups/{function}/{group}/failed/discard", adminOnly, s.groupAtRegional(s.review(service.DiscardFailed))),
		at("POST /v1/bulk/export", adminOnly, s.atRegional(s.inBulk(bulkExport, service.MaxBulkGroupBytes))),
		at("POST /v1/bulk/import", adminOnly, s.atRegional(s.inBulk(bulkImport, 0))),
		at("POST /v1/bulk/hold", adminOnly, s.atRegional(s.inBulk(bulkHold, 0))),
		at("POST /v1/recover", adminOnly, s.atRegional(s.recoverGroups)),
		at("POST /v1/shortfall", adminOnly, s.atRegional(s.showShortfall)),
		at("GET /v1/failed", adminOnly, s.atRegional(s.listFailing)),
		at("POST /v1/keep-counts", adminOnly, s.atRegional(s.keepCounts)),
		at("POST /v1/barrier", adminOnly, s.atRegional(s.raiseBarrier)),
		at("GET /v1/barrier", adminOnly, s.showBarrier),
		at("GET /v1/restore", adminOnly, s.showProgress),
		at("PUT /v1/restore", adminOnly, s.atRegional(s.noteProgress)),

		at("GET /v1/functions", adminOnly, s.listFunctions),
		at("PUT /v1/functions/{function}", adminOnly, s.atRegional(s.deploy)),
		at("POST /v1/functions/{function}/rollback", adminOnly, s.atRegional(s.rollBack)),
		at("POST /v1/functions/{function}/rollback-module", adminOnly, s.atRegional(s.rollBackModule)),
		at("PUT /v1/functions/{function}/share", adminOnly, s.atRegional(s.setShare)),
		at("POST /v1/releases", adminOnly, s.atRegional(s.deployModule)),
		at("PUT /v1/functions/{function}/next-bound", adminOnly, s.atRegional(s.prepareBound)),
		always("GET /v1/functions/{function}/logs", s.atAnyRegional(s.streamLogs)),
		at("GET /v1/functions/{function}/changes", adminOnly, s.polledAtRegional(s.readFeed)),
		at("GET /v1/functions/{function}/feed", adminOnly, s.atRegional(s.showFeed)),
		at("PATCH /v1/functions/{function}/feed", adminOnly, s.atRegional(s.setFeedRetention)),
		at("POST /v1/functions/{function}/feed/readers/{reader}/ack", adminOnly, s.polledAtRegional(s.acknowledgeFeed)),
		at("POST /v1/functions/{function}/feed/readers/{reader}/drop", adminOnly, s.atRegional(s.dropFeedReader(true))),
		at("POST /v1/functions/{function}/feed/readers/{reader}/reinstate", adminOnly, s.atRegional(s.dropFeedReader(false))),
		at("GET /v1/modules/{hash}", adminOnly, s.module),

		always("GET /v1/members", s.listMembers),
		at("PUT /v1/members/{node}/standing", adminOnly, s.atRegional(s.setStanding)),
		at("POST /v1/members/{node}/enrol", adminOnly, s.atRegional(s.enrol)),
		at("POST /v1/members/{node}/revoke", adminOnly, s.refuseOwnRevocation(s.atRegional(s.revoke))),
		always("GET /v1/status", s.status),
		always("GET /v1/calls", s.atAnyRegional(s.listCalls)),
		always("GET /v1/overview", s.showOverview),

		at("PUT /v1/cluster-version", adminOnly, s.atRegional(s.raiseVersion)),
		always("POST /v1/time/accept", s.atRegional(s.acceptClocks)), // which reads the root itself
		at("GET /v1/conditions", adminOnly, s.conditions),
		at("PUT /v1/conditions", adminOnly, s.atRegional(s.setConditions)),
		at("GET /v1/endpoints", adminOnly, s.listEndpoints),
		at("PUT /v1/endpoints/{endpoint}", adminOnly, s.setEndpoint),
		at("DELETE /v1/endpoints/{endpoint}", adminOnly, s.atRegional(s.removeEndpoint)),
		at("POST /v1/requests/release", adminOnly, s.atRegional(s.releaseRequests)),
		at("GET /v1/players", adminOnly, s.playerSettings),
		at("PUT /v1/players", adminOnly, s.atRegional(s.setPlayerSettings)),
		at("GET /v1/players/lockouts", adminOnly, s.showLockouts),
		at("PATCH /v1/players/lockouts", adminOnly, s.atRegional(s.changeLockouts)),
		at("GET /v1/config", adminOnly, s.showConfig),
		at("PATCH /v1/config", adminOnly, s.atRegional(s.changeConfig)),
		at("POST /v1/tokens", adminOnly, s.atRegional(s.mintToken)),
		at("GET /v1/credentials", adminOnly, s.listCredentials),
		at("POST /v1/credentials", adminOnly, s.atRegional(s.addCredential)),
		at("DELETE /v1/credentials/{credential}", adminOnly, s.atRegional(s.removeCredential)),
		at("POST /v1/credentials/{credential}/rotate", adminOnly, s.atRegional(s.rotate)),

		at("GET /healthz", anyone, s.healthz),
		at("GET /metrics", admin|scraper, s.metrics),
		at("GET /v1/targets", admin|scraper, s.listTargets),
		at("GET /openapi.yaml", anyone, func(x *exchange) *call.Error { return x.sendBytes("application/yaml", openAPI) }),
		always("GET /debug/pprof/profile", handOver(pprof.Profile)),
		always("GET /debug/pprof/trace", handOver(pprof.Trace)),
		always("GET /debug/pprof/...", handOver(pprof.Index)),
	}
	if s.cfg.Console != nil {
		toConsole := handOver(http.RedirectHandler("/console/", http.StatusFound).ServeHTTP)
		routes = append(routes, at("GET /console/...", anyone, s.serveConsole), at("GET /console", anyone, toConsole), at("GET /", anyone, toConsole))
	}
	return routes
}

func handOver(handler http.HandlerFunc) func(*exchange) *call.Error {
	return func(x *exchange) *call.Error {
		handler(&libraryWriter{ResponseWriter: &stream{x.w, x}}, x.Request)
		return nil
	}
}

// match gives the segments that stand for the route's names, still escaped.
func (r *route) match(segments []string) (names []string, ok bool) {
	for i, want := range r.segments {
		switch {
		case i == len(segments):
			return nil, false
		case want == "...":
			return names, true
		case strings.HasPrefix(want, "{"):
			names = append(names, segments[i])
		case want != segments[i]:
			return nil, false
		}
	}
	return names, len(segments) == len(r.segments)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 { // net/http waits for a body that the endpoint ignores, with no deadline of its own
		_ = http.NewResponseController(w).SetReadDeadline(transferDeadline(0))
	}
	if r.Header.Get("Origin") == "" {
		s.dispatch(w, r)
	} else if err := s.awaitOrigins(r); err != nil {
		Refuse(w, r, err)
	} else {
		s.rules().cors.ServeHTTP(w, r, s.dispatchForPage)
	}
}

// dispatchForPage lets a page that may read an answer find its Server-Timing in the Performance API too.
func (s *Server) dispatchForPage(w http.ResponseWriter, r *http.Request) {
	if allowed := w.Header()["Access-Control-Allow-Origin"]; allowed != nil {
		w.Header()["Timing-Allow-Origin"] = allowed
	}
	s.dispatch(w, r)
}

func (s *Server) dispatch(w http.ResponseWriter, r *http.Request) {
	x := &exchange{server: s, Request: r, w: w, arrived: time.Now(), who: identity{account: s.strangerOn(connOf(r))}}
	defer x.dismiss()
	w.Header()["X-Content-Type-Options"] = []string{"nosniff"}
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	// RawPath is the path as sent. EscapedPath would turn its "%2F" into "/" if it also held an unescaped letter such as "é".
	segments := strings.Split(cmp.Or(r.URL.RawPath, r.URL.EscapedPath()), "/")
	var allowed []string
	for i := range s.routes {
		route := &s.routes[i]
		names, ok := route.match(segments)
		if ok && route.method == method {
			if err := s.enter(x, route, names); err != nil {
				x.refuse(err)
			}
			return
		}
		if ok {
			allowed = append(allowed, route.method)
		}
	}
	if _, err := s.identify(x.conn(), x.token(), x.deadline()); err != nil {
		x.refuse(err)
	} else if len(allowed) == 0 {
		x.refuse(call.Errorf(call.NotFound, `there is no endpoint %.200q; a "/" inside a name is written %%2F`, r.URL.EscapedPath()))
	} else {
		w.Header().Set("Allow", strings.Join(allowed, ", "))
		problem := schema.ProblemOf(refusalTo(r, call.Errorf(call.BadRequest, "this endpoint takes %s", strings.Join(allowed, " or "))))
		problem.Status, problem.Title = http.StatusMethodNotAllowed, http.StatusText(http.StatusMethodNotAllowed)
		x.respond(problemResponse(problem))
	}
}

func (s *Server) enter(x *exchange, route *route, names []string) *call.Error {
	if route.audience != anyone && x.who.role == 0 { // a kept connection may know its caller
		who, err := s.identify(x.conn(), x.token(), x.deadline())
		if x.checking = time.Since(x.arrived); err != nil {
			return err
		}
		if err := who.mayEnter(route.audience); err != nil {
			return err
		}
		x.who = who
		if err := x.payForHead(); err != nil {
			return err
		}
	}
	for i, escaped := range names {
		var err error
		if names[i], err = url.PathUnescape(escaped); err != nil {
			return call.Errorf(call.BadRequest, "bad path: %v", err)
		}
		if x.kept == nil { // a name may outlast its call, as in a log, and must not keep a long request line alive
			names[i] = strings.Clone(names[i])
		}
	}
	if x.names = names; route.current {
		if err := s.readRoot(x); err != nil {
			return err
		}
	} else if x.who.role&(player|gameServer) != 0 { // a browser may keep a preflight's leave for hours
		if err := s.checkOrigin(x.Request); err != nil {
			return err
		}
	}
	return route.serve(x)
}
