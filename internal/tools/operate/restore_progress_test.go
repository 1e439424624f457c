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
			if noted := restoreBesideSilentGroup(t, test.saved, false, service.Status{SomeStranded: test.stranded}); leavesAMix(noted) != test.mendable {
				t.Errorf("it noted %+v", noted)
			}
		})
	}
}

func restoreBesideSilentGroup(t *testing.T, saved, lost bool, status service.Status) client.RestoreProgress {
	w, source := newWarehouse(t, 3, false)
	var noted client.RestoreProgress
	node := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case strings.HasPrefix(path, "/v1/bulk/"): // leaves all to be done singly
		case path == "/v1/groups/f/1" && lost:
			answer.Header().Set("Content-Type", "application/problem+json")
			answer.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(answer).Encode(map[string]any{"code": call.NoQuorum, "detail": service.NeverAnswers})
		case strings.HasPrefix(path+"/", "/v1/groups/f/1/"):
			refuse(answer, call.NoQuorum)
		case path == "/v1/status":
			_ = json.NewEncoder(answer).Encode(statusOf(status))
		case path == "/v1/restore" && r.Method == http.MethodPut:
			noted = client.RestoreProgress{}
			_ = json.NewDecoder(r.Body).Decode(&noted)
		default:
			w.ServeHTTP(answer, r)
		}
	}))
	defer node.Close()
	damaged, file := Connect([]string{node.URL}, "token"), new(bytes.Buffer)
	if !saved {
		source = damaged
	}
	if _, err := source.Backup(t.Context(), file); err != nil {
		t.Fatal(err)
	}
	result, err := damaged.Restore(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{Overwrite: true})
	if err != nil || len(result.Failed) != 1 || noted.Stage != schema.Restored {
		t.Errorf("it gave %+v and %v, and noted %+v", result, err, noted)
	}
	return noted
}

func TestARestoreIsNotMendableForALostGroupThatNoStatusNames(t *testing.T) {
	status := service.Status{Stranded: 9, SomeStranded: strings.Fields("e/1 e/2 e/3 e/4 e/5 e/6 e/7 e/8")}
	for name, lost := range map[string]bool{"it is lost": true, "it is only out": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if noted := restoreBesideSilentGroup(t, true, lost, status); leavesAMix(noted) == lost {
				t.Errorf("it noted %+v", noted)
			}
		})
	}
}
