package mesh_test

import (
	"bytes"
	"reflect"
	"testing"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// sorted is an update for the lane that its number says.
type sorted struct{ update }

func (s *sorted) Bucket() wire.Bucket { return wire.Bucket(s.number) }

func forLane(number uint64) *sorted { return &sorted{update{number}} }

// listening gives a node of three lanes, and the numbers that each has heard. An audit counts as 100.
func listening(t *testing.T) (*lanetest.Node, *[3][]uint64) {
	n, heard := lanetest.WithLanes(t, 3), new([3][]uint64)
	for i, v := range n.Views {
		frames.Handle(v.Links.Inbox, func(_ frames.Sender, s *sorted) {
			heard[i] = append(heard[i], s.number)
			v.Guard.KeepUnconfirmed(unconfirmed, 9)
		})
		frames.Handle(v.Links.Inbox, func(frames.Sender, *audit) { heard[i] = append(heard[i], 100) })
	}
	return n, heard
}

type audit struct{ lanetest.Blank }

func (*audit) Kind() wire.Kind { return wire.Audit }

func TestAMessageGoesToItsBucketsLaneOrElseToAll(t *testing.T) {
	n, heard := listening(t)
	n.Deliver("b", forLane(4), forLane(2), &audit{}, forLane(1))
	if want := [3][]uint64{{100}, {4, 100, 1}, {2, 100}}; !reflect.DeepEqual(*heard, want) {
		t.Errorf("the lanes heard %v", *heard)
	}
}

func TestAMessageUnderAnotherBucketIsMalformed(t *testing.T) {
	n, heard := listening(t)
	frame := new(wire.Coder).AppendMessage(nil, forLane(1))
	frame[1] = 2
	frame = new(wire.Coder).AppendMessage(frame, lanetest.Blank(wire.Introduce))
	if err := n.Mesh.Links.Dispatch(frames.Sender{ID: unconfirmed.Voter.Node, Incarnation: 1, Run: 1}, frame); err != nil {
		t.Fatal(err)
	}
	if n.Turn(); len(heard[1])+len(heard[2]) > 0 || n.Mesh.Links.Messages()["introduce"] > 0 {
		t.Errorf("the lanes heard %v, and the node %v", *heard, n.Mesh.Links.Messages())
	}
}

func TestStoredCountCoversWhatCameBeforeInEveryLane(t *testing.T) {
	n, _ := listening(t)
	n.Deliver("b", forLane(2), lanetest.Blank(wire.Introduce))
	n.EndSync()
	if vouches := n.Take("b", wire.Vouch); len(vouches) != 1 || !bytes.Contains(vouches[0], []byte(unconfirmed.Group)) {
		t.Errorf("b is told %q", vouches)
	}
}

func TestAMessageThatWaitsForTheDiskLeavesWithItsOwnSync(t *testing.T) {
	n, _ := listening(t)
	lane, to := n.Views[1], unconfirmed.Voter.Node
	for range 2 { // the second is written while the first is being synced
		lane.Links.PostOnceDurable(lane.Dirty(), to, &audit{}, turn.Now)
		n.Turn()
	}
	n.ExpectNo("b", wire.Audit)
	for range 2 {
		n.EndSync()
		if sent := n.Take("b", wire.Audit); len(sent) != 1 {
			t.Fatalf("a sync let %d messages go", len(sent))
		}
	}
}
