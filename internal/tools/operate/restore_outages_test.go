package operate

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

// A shop is a warehouse of three groups that can be closed. Mishap answers in its place, if it reports true.
type shop struct {
	*warehouse
	lock     sync.Mutex
	closed   bool
	versions []client.Deployment
	deployed []string // modules
	mishap   func(out http.ResponseWriter, r *http.Request) bool
}

func newShop(t *testing.T, manifest function.Manifest) (s *shop, _ *Cluster) {
	t.Parallel()
	manifest.Level = call.Strict
	s = &shop{versions: []client.Deployment{{Name: "f", Version: 1, Code: function.Code{Module: "m"}, Manifest: manifest}}}
	s.warehouse, _ = newWarehouse(t, 3, false)
	node := httptest.NewServer(s)
	t.Cleanup(node.Close)
	return s, Connect([]string{node.URL}, "token")
}

func (s *shop) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	s.lock.Lock()
	defer s.lock.Unlock()
	switch path := r.URL.Path; {
	case s.mishap != nil && s.mishap(out, r):
	case path == "/v1/barrier" && r.Method != http.MethodGet:
		var step schema.RestoreStep
		_ = json.NewDecoder(r.Body).Decode(&step)
		s.closed = !step.Reopen && (s.closed || len(step.Close) > 0)
		_ = json.NewEncoder(out).Encode(schema.Raised{})
	case path == "/v1/restore" && r.Method == http.MethodGet && s.closed:
		_ = json.NewEncoder(out).Encode(schema.RestoreProgress{Stage: schema.Closing, Closed: []string{"f"}})
	case path == "/v1/functions":
		_ = json.NewEncoder(out).Encode(schema.Functions{Functions: s.versions})
	case strings.HasPrefix(path, "/v1/modules/"):
		_, _ = io.WriteString(out, "code of "+path[len("/v1/modules/"):])
	case path == "/v1/functions/f" && r.Method != http.MethodGet:
		body, _ := io.ReadAll(r.Body)
		s.deployed = append(s.deployed, string(body))
		_, _ = io.WriteString(out, "{}")
	case path == "/v1/groups/f" && r.URL.Query().Get("revived") != "":
		_, _ = io.WriteString(out, "{}")
	default:
		s.warehouse.ServeHTTP(out, r)
	}
}

func (s *shop) imported() (groups int) {
	for i := range s.imports {
		groups += int(s.imports[i].Load())
	}
	return groups
}

func refuseWith(out http.ResponseWriter, code call.Code, detail string) bool {
	problem := schema.ProblemOf(call.Reply{Err: call.Errorf(code, "%s", detail), Sole: true})
	out.WriteHeader(problem.Status)
	return json.NewEncoder(out).Encode(problem) == nil
}

func listsLiving(r *http.Request) bool {
	return r.URL.Path == "/v1/groups/f" && r.URL.Query().Get("deleted")+r.URL.Query().Get("revived") == ""
}

// endGroup has the second group answer as deleted, though the directory still lists it.
func endGroup(out http.ResponseWriter, r *http.Request) bool {
	switch path := r.URL.Path; {
	case strings.HasPrefix(path, "/v1/bulk/"): // leaves all to be done singly
		if items, _ := io.ReadAll(r.Body); len(items) <= len(schema.AppendBulk(nil, []client.BulkItem{{Group: numbered(0)}})) {
			_, _ = out.Write(items)
		}
		return true
	case path == "/v1/groups/f/1/remains":
		_, _ = out.Write((&archives.Archive{Level: call.Strict}).Bytes())
		return true
	case strings.HasPrefix(path+"/", "/v1/groups/f/1/"):
		return refuseWith(out, call.NotFound, `group "f/1" was deleted`)
	}
	return false
}

func TestARestoreGoesOnBesideEdgesThatMayHideANewbornGroup(t *testing.T) {
	s, c := newShop(t, function.Manifest{})
	file := s.backUp(t, c)
	s.mishap = func(out http.ResponseWriter, r *http.Request) bool {
		if listsLiving(r) && r.URL.Query().Get("cursor") == "" {
			return json.NewEncoder(out).Encode(schema.GroupPage{Groups: []string{"0", "1", "2"}, Next: "doubt"}) == nil
		}
		return listsLiving(r) && refuseWith(out, call.NoQuorum, service.ListMayLack+" (e1, e2, e3)")
	}
	result, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true})
	if err != nil || s.closed || s.imported() != 3 || len(result.Unlisted) != 1 || !strings.Contains(result.Unlisted[0].Cause, "e1, e2, e3") {
		t.Errorf("it gives %+v and %v, after %d imports, and is closed: %v", result, err, s.imported(), s.closed)
	}
}

func TestASilentShardOfTheDirectoryLeavesNoFunctionClosed(t *testing.T) {
	s, c := newShop(t, function.Manifest{})
	file := s.backUp(t, c)
	s.mishap = func(out http.ResponseWriter, r *http.Request) bool {
		return listsLiving(r) && r.URL.Query().Get("cursor") == "" && refuseWith(out, call.NoQuorum, "shard 7 of the directory is out of reach")
	}
	if _, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true}); err == nil || s.closed || s.imported() > 0 {
		t.Errorf("a restore gives %v, after %d imports, and is closed: %v", err, s.imported(), s.closed)
	}
	s.closed = true
	if _, held, err := c.Abandon(t.Context()); err != nil || s.closed || len(held) != 1 || held[0].Group.Name != everyOther {
		t.Errorf("giving up gives %v and %v, and is closed: %v", held, err, s.closed)
	}
}

func TestARestoreBacksOutIfAGroupHasEndedSinceItLooked(t *testing.T) {
	s, c := newShop(t, function.Manifest{Lifespan: time.Hour})
	file := s.backUp(t, c)
	s.mishap = func(out http.ResponseWriter, r *http.Request) bool { return s.closed && endGroup(out, r) }
	_, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true})
	if q, asks := errors.AsType[*Question](err); !asks || !slices.Equal(q.Ended, []call.Group{numbered(1)}) || s.closed || s.imported() > 0 {
		t.Errorf("it gives %v, after %d imports, and is closed: %v", err, s.imported(), s.closed)
	}
}

func TestARestoreRevivesNoGroupWhoseEndWaitsForItsFeed(t *testing.T) {
	s, c := newShop(t, function.Manifest{Lifespan: time.Hour, Feed: true})
	file := s.backUp(t, c)
	s.mishap = endGroup
	_, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true, Revive: true})
	if err == nil || !strings.Contains(err.Error(), "tagalong feed f") || s.closed || s.imported() > 0 {
		t.Errorf("it gives %v, after %d imports, and is closed: %v", err, s.imported(), s.closed)
	}
}

func TestARestoreNamesTheGroupsThatWereWrittenAfterItClosedThem(t *testing.T) {
	s, c := newShop(t, function.Manifest{})
	file := s.backUp(t, c)
	s.mishap = func(out http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/bulk/hold" {
			return r.URL.Path == "/v1/groups/f/1/hold" && json.NewEncoder(out).Encode(schema.Held{WrittenLate: true}) == nil
		}
		body, _ := io.ReadAll(r.Body)
		items, _ := schema.ParseBulk(body)
		items = slices.DeleteFunc(items, func(item client.BulkItem) bool { return item.Name == "1" }) // which is left to go singly
		for i := range items {
			if items[i].Name != "2" {
				items[i].Archive = []byte(schema.WrittenLate)
			}
		}
		_, _ = out.Write(schema.AppendBulk(nil, items))
		return true
	}
	result, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true})
	if err != nil || s.closed || s.imported() != 3 || !slices.Equal(result.WrittenLate, []call.Group{numbered(0), numbered(1)}) {
		t.Errorf("it gives %+v and %v, after %d imports", result, err, s.imported())
	}
}

func TestABackupThatLacksAnEarlierModuleIsPartialAndCanBeRestored(t *testing.T) {
	s, c := newShop(t, function.Manifest{})
	s.versions = append(s.versions, client.Deployment{Name: "f", Version: 2, Code: function.Code{Module: "current"}, Manifest: s.versions[0].Manifest})
	s.mishap = func(out http.ResponseWriter, r *http.Request) bool {
		return r.URL.Path == "/v1/modules/m" && refuseWith(out, call.NoQuorum, "can't fetch module")
	}
	file := s.backUp(t, c)
	s.versions, s.groups = nil, 0
	result, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	if !IsPartialBackup(bytes.NewReader(file)) || err != nil || len(result.Failed) > 0 || s.imported() != 3 || len(s.deployed) != 1 || !strings.Contains(s.deployed[0], "code of current") {
		t.Errorf("a restore gives %+v and %v, after %d imports and the deploys %q", result.Failed, err, s.imported(), s.deployed)
	}
}

func TestARecoveryAsksAgainForTheGroupsThatMustWait(t *testing.T) {
	s, c := newShop(t, function.Manifest{})
	s.mishap = func(out http.ResponseWriter, r *http.Request) bool {
		var wanted client.Recovery
		_ = json.NewDecoder(r.Body).Decode(&wanted)
		answer := []client.Recovered{{Group: numbered(0), Outcome: service.NotRecovered}, {Group: numbered(1), Outcome: service.Unfinished, WaitMillis: 1}}
		if !wanted.All {
			answer = []client.Recovered{{Group: wanted.Groups[0], Outcome: service.WasRecovered}}
		}
		return json.NewEncoder(out).Encode(client.Recoveries{Groups: answer}) == nil
	}
	var told []string
	err := c.Recover(t.Context(), client.Recovery{All: true},
		func(r client.Recovered) { told = append(told, r.Name+" "+string(r.Outcome)) }, func(int, time.Duration) { told = append(told, "wait") })
	if err != nil || !slices.Equal(told, []string{"0 refused", "wait", "1 recovered"}) {
		t.Errorf("it tells %q, and gives %v", told, err)
	}
}
