package replay

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"tagalong/client"
	"tagalong/internal/tools/history"
)

func TestOnlyAFunctionThatGetsALaterVersionHasANewEra(t *testing.T) {
	type versions = map[string]uint64 // nil if the list is refused
	for _, c := range []struct {
		name, studio  string
		before, after versions
		want          []string
	}{
		{"no deploy", "", versions{"presence": 3}, versions{"presence": 3}, nil},
		{"one of two", "", versions{"presence": 3, "score": 1}, versions{"presence": 4, "score": 1}, []string{"presence"}},
		{"a first version", "", versions{}, versions{"presence": 1}, nil},
		{"a studio's", "go", versions{"go-presence": 1}, versions{"go-presence": 2}, []string{"presence"}},
		{"one that isn't played on", "go", versions{"presence": 1, "ts-presence": 1}, versions{"presence": 2, "ts-presence": 2}, nil},
		{"no first list", "", nil, versions{"presence": 2}, nil},
		{"no last list", "", versions{"presence": 1}, nil, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			lists := make(chan versions, 2)
			lists <- c.before
			lists <- c.after
			close(lists)
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				list := <-lists
				if list == nil {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				var functions []map[string]any
				for name, version := range list {
					functions = append(functions, map[string]any{"name": name, "version": version})
				}
				_ = json.NewEncoder(w).Encode(map[string]any{"functions": functions})
			}))
			defer node.Close()
			r := &run{ctx: t.Context(), admins: []*client.Admin{client.NewAdmin(node.URL, client.Config{})}}
			defer r.closeAdmins()
			r.History, r.Functions = filepath.Join(t.TempDir(), "history.jsonl"), c.studio
			var err error
			if r.recorder, err = newRecorder(r); err != nil {
				t.Fatal(err)
			}
			began := r.recorder.clock.Now()
			r.watchDeploys()()
			if err := r.recorder.close(); err != nil {
				t.Fatal(err)
			}
			var got []string
			err = history.Lines(r.History, func(_ int, line []byte) error {
				record, err := history.Decode(line)
				if era := record.NewEra; era != nil {
					if got = append(got, era.Function); era.Start < began {
						t.Errorf("the era of %s begins before the run", era.Function)
					}
				}
				return err
			})
			if err != nil || !slices.Equal(got, c.want) {
				t.Errorf("new eras of %q, want %q: %v", got, c.want, err)
			}
		})
	}
}
