package operate

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

func TestARestoreIsMendableOnlyIfAnotherRunCouldPutAGroupInPlace(t *testing.T) {
	for name, test := range map[string]struct {
		saved    bool
		stranded []string
		mendable bool
	}{
		"the backup lacks it":  {},
		"it is out":            {saved: true, stranded: []string{"f/other"}, mendable: true},
		"it will never answer": {saved: true, stranded: []string{"f/1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, source := newWarehouse(t, 3, false)
			var noted client.RestoreProgress
			node := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
				switch path := r.URL.Path; {
				case strings.HasPrefix(path, "/v1/bulk/"): // leaves all to be done singly
				case strings.HasPrefix(path, "/v1/groups/f/1/"):
					refuse(answer, call.NoQuorum)
				case path == "/v1/status":
					var node client.NodeStatus
					node.Status = &service.Status{SomeStranded: test.stranded}
					_ = json.NewEncoder(answer).Encode(client.ClusterStatus{Nodes: []client.NodeStatus{node}})
				case path == "/v1/restore" && r.Method == http.MethodPut:
					noted = client.RestoreProgress{}
					_ = json.NewDecoder(r.Body).Decode(&noted)
				default:
					w.ServeHTTP(answer, r)
				}
			}))
			defer node.Close()
			damaged, file := Connect([]string{node.URL}, "token"), new(bytes.Buffer)
			if !test.saved {
				source = damaged
			}
			if _, err := source.Backup(t.Context(), file); err != nil {
				t.Fatal(err)
			}
			result, err := damaged.Restore(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{Overwrite: true})
			if err != nil || len(result.Failed) != 1 || noted.Stage != schema.Restored || leavesAMix(noted) != test.mendable {
				t.Errorf("it gave %+v and %v, and noted %+v", result, err, noted)
			}
		})
	}
}
