package server

import (
	"net/http"
	"testing"

	"tagalong/internal/member"
)

func TestAnEdgeSendsTheConsolesUserToARegional(t *testing.T) {
	c := newCluster(t)
	members := must(c.r1.admin(c.AdminToken).Members(t.Context()))
	kinds := map[string]member.Kind{}
	for _, m := range members {
		kinds[m.URL+"/console/"] = m.Kind
	}
	for _, m := range members {
		response := must(http.Get(m.URL + "/console/"))
		_ = response.Body.Close()
		if at := response.Request.URL.String(); response.StatusCode != http.StatusOK || kinds[at] != member.Regional {
			t.Errorf("the console of %s gives %s at %s", m.Name, response.Status, at)
		}
	}
}
