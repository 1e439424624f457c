package openfiles

import "testing"

func TestClientsLeaveRoomForEveryPeer(t *testing.T) {
	for _, limit := range []int{8192, 65536} {
		for _, peers := range []int{0, 100, 1240} {
			if p := shareOut(limit, peers); p.Peers < 2*peers || p.Clients < limit/4 || storeFiles+p.Clients+p.Endpoints+p.Peers > limit {
				t.Errorf("%d peers: %+v", peers, p)
			}
		}
	}
}
