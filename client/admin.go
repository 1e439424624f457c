package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// What Admin sends and receives. internal/api/openapi.yaml describes the fields.
type (
	GroupInfo     = service.GroupInfo
	Deployment    = function.Deployment
	Member        = member.Member
	Standing      = member.Standing
	ClusterStatus = schema.ClusterStatus
	NodeStatus    = schema.NodeStatus
	Overview      = schema.Overview
	LogLine       = schema.LogLine
	Token         = schema.Token
	Players       = schema.Players
)

// Admin manages a cluster through one of its nodes. Each method is one HTTP request, and its errors are [*Error].
// A request ends as Unavailable if the node answers nothing at all for about ten seconds.
type Admin struct {
	url string
	web *web
}

// NewAdmin needs the admin token in cfg.
func NewAdmin(url string, cfg Config) *Admin {
	a := &Admin{strings.TrimSuffix(url, "/"), newWeb(cfg)}
	a.web.http.Transport = &vigil{Transport: a.web.http.Transport.(*http.Transport), healthURL: a.url + "/healthz"}
	return a
}

// Close frees its idle connections.
func (a *Admin) Close() { a.web.http.CloseIdleConnections() }

func (a *Admin) groupURL(function, group string) string {
	return join(a.url+"/v1/groups", function, group)
}

func (a *Admin) functionURL(name string) string { return join(a.url+"/v1/functions", name) }

func (a *Admin) do(ctx context.Context, method, address string, body any) error {
	_, err := exchange[[]byte](ctx, a.web, method, address, body)
	return err
}

// Ready gives nil if the node is ready for calls.
func (a *Admin) Ready(ctx context.Context) error {
	return a.do(ctx, http.MethodGet, a.url+"/healthz", nil)
}

// Call makes one attempt at a call, with the given session tokens. Use a [Client] for anything more.
func (a *Admin) Call(ctx context.Context, req Request, session ...string) (Reply, error) {
	return a.call(ctx, req, false, session)
}

// CallFresh is Call under an ID with which no earlier call can have written. Only then can an error show that the request was not applied.
func (a *Admin) CallFresh(ctx context.Context, req Request, session ...string) (Reply, error) {
	return a.call(ctx, req, true, session)
}

func (a *Admin) call(ctx context.Context, req Request, fresh bool, session []string) (Reply, error) {
	reply := Reply{ID: req.ID, Entry: a.url, Attempts: 1, Reply: a.web.call(ctx, a.url, &call.Request{
		Group: req.group(), Method: req.Method, Argument: req.Argument, ID: req.ID, FreshID: fresh, Timeout: req.Timeout, Session: strings.Join(session, ","),
	})}
	if reply.Err != nil {
		return reply, reply.Err
	}
	return reply, nil
}

// Create makes a group at a level. It is a Conflict if the group exists at another.
func (a *Admin) Create(ctx context.Context, function, group string, level Level) error {
	return a.do(ctx, http.MethodPut, a.groupURL(function, group), schema.GroupLevel{Consistency: level})
}

// Inspect says where a group is, and why.
func (a *Admin) Inspect(ctx context.Context, function, group string) (GroupInfo, error) {
	return exchange[GroupInfo](ctx, a.web, http.MethodGet, a.groupURL(function, group), nil)
}

// Move returns once the node owns the group.
func (a *Admin) Move(ctx context.Context, function, group, to string) error {
	return a.do(ctx, http.MethodPost, a.groupURL(function, group)+"/move", schema.Destination{To: to})
}

// Revive brings a deleted group back, empty and with its messages held. It needs the context of a step of a restore.
func (a *Admin) Revive(ctx context.Context, function, group string, level Level) error {
	return a.do(ctx, http.MethodPost, a.groupURL(function, group)+"/revive", schema.GroupLevel{Consistency: level})
}

// Delete ends a group for good.
func (a *Admin) Delete(ctx context.Context, function, group string) error {
	return a.do(ctx, http.MethodDelete, a.groupURL(function, group), nil)
}

// List gives a page of a function's groups. The first cursor and the one after the last page are empty.
func (a *Admin) List(ctx context.Context, function, cursor string) (groups []string, next string, _ error) {
	return a.list(ctx, function, url.Values{"cursor": {cursor}})
}

// ListDeleted is List for the deleted groups that had sent or taken messages.
func (a *Admin) ListDeleted(ctx context.Context, function, cursor string) (groups []string, next string, _ error) {
	return a.list(ctx, function, url.Values{"cursor": {cursor}, "deleted": {"true"}})
}

// ListRevived is List for the living groups that a restore has revived.
func (a *Admin) ListRevived(ctx context.Context, function, cursor string) (groups []string, next string, _ error) {
	return a.list(ctx, function, url.Values{"cursor": {cursor}, "revived": {"true"}})
}

func (a *Admin) list(ctx context.Context, function string, query url.Values) (groups []string, next string, _ error) {
	page, err := exchange[schema.GroupPage](ctx, a.web, http.MethodGet, join(a.url+"/v1/groups", function)+"?"+query.Encode(), nil)
	return page.Groups, page.Next, err
}

// Remains gives an archive of a deleted group's message counts. It is a Conflict for a group that lives.
func (a *Admin) Remains(ctx context.Context, function, group string) ([]byte, error) {
	return exchange[[]byte](ctx, a.web, http.MethodGet, a.groupURL(function, group)+"/remains", nil)
}

// Export gives a group's state as an archive.
func (a *Admin) Export(ctx context.Context, function, group string) ([]byte, error) {
	return exchange[[]byte](ctx, a.web, http.MethodGet, a.groupURL(function, group)+"/archive", nil)
}

// ExportPartial is Export, but where a silent causal site may hold saved writes, it gives an archive that says so in place of NoQuorum.
func (a *Admin) ExportPartial(ctx context.Context, function, group string) ([]byte, error) {
	return exchange[[]byte](ctx, a.web, http.MethodGet, a.groupURL(function, group)+"/archive?partial=true", nil)
}

// Import replaces a group's state with an archive's.
func (a *Admin) Import(ctx context.Context, function, group string, archive []byte) error {
	return a.do(ctx, http.MethodPut, a.groupURL(function, group)+"/archive", archive)
}

// ImportOptions are the conditions of an import.
type ImportOptions struct {
	// Seen is a version that Inspect gave, or zero if it found no group. The import is a Conflict if the group has had another since,
	// so one that was given up can't undo a later one.
	Seen uint64
	// DespiteMessages lets it undo one side of the messages that the group has sent or taken since the archive. Otherwise those make it a Conflict.
	DespiteMessages bool
}

// ImportWith is Import on conditions.
func (a *Admin) ImportWith(ctx context.Context, function, group string, archive []byte, o ImportOptions) error {
	query := url.Values{"seen_version": {strconv.FormatUint(o.Seen, 10)}, "despite_messages": {strconv.FormatBool(o.DespiteMessages)}}
	return a.do(ctx, http.MethodPut, a.groupURL(function, group)+"/archive?"+query.Encode(), archive)
}

// HoldMessages keeps a group's messages from leaving or arriving for a time, in place of any earlier hold. Its calls go on.
// A restore's hold can be ended, but not shortened.
func (a *Admin) HoldMessages(ctx context.Context, function, group string, d time.Duration) error {
	_, err := a.Hold(ctx, function, group, d)
	return err
}

// Hold is HoldMessages, and tells a restore if the group has saved a write since its function was closed.
func (a *Admin) Hold(ctx context.Context, function, group string, d time.Duration) (late bool, _ error) {
	answer, err := exchange[[]byte](ctx, a.web, http.MethodPut, a.groupURL(function, group)+"/hold", schema.Hold{ForMs: d.Milliseconds()})
	var held schema.Held
	return json.Unmarshal(answer, &held) == nil && held.WrittenLate, err
}

// Deploy makes a module's export the next version of a function. Export may be empty if the module has one function.
func (a *Admin) Deploy(ctx context.Context, name string, module []byte, export string) (Deployment, error) {
	return exchange[Deployment](ctx, a.web, http.MethodPut, a.functionURL(name)+"?export="+url.QueryEscape(export), module)
}

// Functions lists every version of every function.
func (a *Admin) Functions(ctx context.Context) ([]Deployment, error) {
	list, err := exchange[schema.Functions](ctx, a.web, http.MethodGet, a.url+"/v1/functions", nil)
	return list.Functions, err
}

// Rollback deploys an earlier version's code as the next version. Zero means the code before the current, but none that a rollback has left.
func (a *Admin) Rollback(ctx context.Context, name string, version uint64) (Deployment, error) {
	return exchange[Deployment](ctx, a.web, http.MethodPost, a.functionURL(name)+"/rollback", schema.Rollback{Version: version})
}

// RollbackAs is Rollback, but a Conflict if the code would become another version than next. So a delayed request undoes no later deploy.
func (a *Admin) RollbackAs(ctx context.Context, name string, version, next uint64) (Deployment, error) {
	return exchange[Deployment](ctx, a.web, http.MethodPost, a.functionURL(name)+"/rollback?version="+strconv.FormatUint(next, 10), schema.Rollback{Version: version})
}

// Module gives the code with a hash.
func (a *Admin) Module(ctx context.Context, hash string) ([]byte, error) {
	return exchange[[]byte](ctx, a.web, http.MethodGet, join(a.url+"/v1/modules", hash), nil)
}

// LogQuery narrows Logs to one group, or has it wait for more lines.
type LogQuery struct {
	Group  string
	Follow bool
}

// Logs visits a function's recent lines from every node. Following ends without an error only when the context does.
func (a *Admin) Logs(ctx context.Context, function string, q LogQuery, visit func(LogLine)) error {
	query := url.Values{"group": {q.Group}, "follow": {strconv.FormatBool(q.Follow)}}
	response, failure := a.web.open(ctx, http.MethodGet, a.functionURL(function)+"/logs?"+query.Encode(), nil, nil)
	if failure != nil {
		return failure
	}
	defer func() { _ = response.Body.Close() }()
	for lines := json.NewDecoder(response.Body); ; {
		var line LogLine
		switch err := lines.Decode(&line); {
		case err == nil:
			visit(line)
		case q.Follow && ctx.Err() != nil, !q.Follow && err == io.EOF:
			return nil
		default:
			return call.Errorf(Unavailable, "the log from %s broke off: %v", a.url, err)
		}
	}
}

// Members lists the cluster's nodes.
func (a *Admin) Members(ctx context.Context) ([]Member, error) {
	list, err := exchange[schema.Members](ctx, a.web, http.MethodGet, a.url+"/v1/members", nil)
	return list.Members, err
}

// SetStanding makes a node "active", "draining" or "removed".
func (a *Admin) SetStanding(ctx context.Context, node string, standing Standing) error {
	return a.do(ctx, http.MethodPut, join(a.url+"/v1/members", node, "standing"), schema.Standing{Standing: standing})
}

// ChangeStanding is SetStanding for a node as Members or Status showed it. It is a Conflict if the node's standing
// has changed since, or if its disk has and it is to be drained or removed. So a delayed request does no harm.
func (a *Admin) ChangeStanding(ctx context.Context, seen Member, standing Standing) error {
	body := schema.Standing{Standing: standing, IfRevision: &seen.Revision}
	if standing != member.Active {
		body.IfIncarnation = &seen.Incarnation
	}
	if standing == member.RemovedDrained {
		body.Standing, body.Drained = member.Removed, true
	}
	return a.do(ctx, http.MethodPut, join(a.url+"/v1/members", seen.Name, "standing"), body)
}

// RemoveDead is ChangeStanding for a node that is gone for good. It is a Conflict if any other node hears that one.
// It is one too if some groups would never have a quorum again, unless they are to be lost.
func (a *Admin) RemoveDead(ctx context.Context, seen Member, loseGroups bool) error {
	body := schema.Standing{Standing: member.Removed, IfRevision: &seen.Revision, IfIncarnation: &seen.Incarnation, Dead: true, LoseGroups: loseGroups}
	return a.do(ctx, http.MethodPut, join(a.url+"/v1/members", seen.Name, "standing"), body)
}

// Revoke bans a stolen node's name for good, and removes the node.
func (a *Admin) Revoke(ctx context.Context, node string) error {
	return a.do(ctx, http.MethodPost, join(a.url+"/v1/members", node, "revoke"), nil)
}

// StatusQuery narrows Status to one node, or adds the bytes exchanged with each peer.
type StatusQuery struct {
	Node      string
	Links     bool
	Functions bool // adds what each function and method has cost
}

// Status asks the nodes how they are. One that doesn't answer has an Error and no Status.
func (a *Admin) Status(ctx context.Context, q StatusQuery) (ClusterStatus, error) {
	query := url.Values{"node": {q.Node}, "links": {strconv.FormatBool(q.Links)}, "functions": {strconv.FormatBool(q.Functions)}}
	return exchange[ClusterStatus](ctx, a.web, http.MethodGet, a.url+"/v1/status?"+query.Encode(), nil)
}

// Overview gives what the console shows.
func (a *Admin) Overview(ctx context.Context) (Overview, error) {
	return exchange[Overview](ctx, a.web, http.MethodGet, a.url+"/v1/overview", nil)
}

// Players gives the settings for players' logins and limits.
func (a *Admin) Players(ctx context.Context) (Players, error) {
	return exchange[Players](ctx, a.web, http.MethodGet, a.url+"/v1/players", nil)
}

// SetPlayers changes the settings that are not zero, and keeps the rest.
func (a *Admin) SetPlayers(ctx context.Context, settings Players) error {
	return a.do(ctx, http.MethodPut, a.url+"/v1/players", settings)
}

// MintToken makes a player's token for development. A zero ttl means an hour.
func (a *Admin) MintToken(ctx context.Context, player string, ttl time.Duration) (Token, error) {
	if !utf8.ValidString(player) { // JSON would make it another player's name
		return Token{}, fmt.Errorf("the player's name %q is not UTF-8", player)
	}
	seconds := int64(math.Ceil(ttl.Seconds()))
	return exchange[Token](ctx, a.web, http.MethodPost, a.url+"/v1/tokens", schema.TokenOrder{Player: player, TTLSeconds: seconds})
}

// Rotate replaces "admin", "edge-join" or "regional-join" and gives the new token, or renews "certificates".
func (a *Admin) Rotate(ctx context.Context, credential string) (string, error) {
	token, err := exchange[Token](ctx, a.web, http.MethodPost, join(a.url+"/v1/credentials", credential, "rotate"), nil)
	return token.Token, err
}
