// Methods whose first allocations meet the collector.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"unique"
	"unsafe"
	"weak"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("garbage", guest.Strict).
	Read("few", guest.NoPlayers, typed.Handler(few)).
	Read("graph", guest.NoPlayers, typed.Handler(graph)).
	Read("queue", guest.NoPlayers, typed.Handler(queue)).
	Read("juggle", guest.NoPlayers, typed.Handler(juggle)).
	Read("crowd", guest.NoPlayers, typed.Handler(crowd)).
	Read("holders", guest.NoPlayers, typed.Handler(holders))

var sink any

func few(*guest.Call, int) (bool, error) {
	for size := 1; size < 100; size++ {
		sink = make([]string, size)
	}
	return true, nil
}

// churn collects, and then writes over whatever was freed.
func churn() {
	runtime.GC()
	runtime.GC()
	var held [][]byte
	for size := 8; size < 2<<20; size += size/8 + 1 {
		for range 1 + (16<<10)/size {
			held = append(held, bytes.Repeat([]byte{0xff}, size))
		}
	}
	runtime.KeepAlive(held)
}

type node struct {
	id    int
	label []byte
	edges []edge
	named map[int]any
}

type edge struct {
	to *node
	id int
}

func labelOf(id int) []byte { return bytes.Repeat([]byte{byte(id % 251)}, 1+id%700) }

// graph links old nodes and new ones at random, and checks all that can be reached.
func graph(_ *guest.Call, seed int) (bool, error) {
	random, roots := rand.New(rand.NewPCG(uint64(seed), 0)), []*node{{label: labelOf(0)}}
	for id := 1; id <= 6000; id++ {
		fresh, from := &node{id: id, label: labelOf(id)}, roots[random.IntN(len(roots))]
		for len(from.edges) > 0 && random.IntN(3) > 0 {
			from = from.edges[random.IntN(len(from.edges))].to
		}
		switch random.IntN(8) {
		case 0:
			roots = append(roots, fresh)
		case 1:
			from.edges = from.edges[len(from.edges)/2:]
		case 2:
			from.named = map[int]any{id: edge{fresh, id}}
		default:
			fresh.edges = append(slices.Clone(from.edges[:min(2, len(from.edges))]), edge{from, from.id})
			from.edges = append(from.edges, edge{fresh, id})
		}
		if id%2000 == 0 {
			churn()
		}
	}
	seen := map[*node]bool{}
	for ; len(roots) > 0; roots = roots[1:] {
		n := roots[0]
		edges := slices.Clone(n.edges)
		for _, e := range n.named {
			edges = append(edges, e.(edge))
		}
		for _, e := range edges {
			if e.to.id != e.id || !seen[e.to] && !bytes.Equal(e.to.label, labelOf(e.id)) {
				return false, fmt.Errorf("node %d was freed", e.id)
			}
			if !seen[e.to] {
				seen[e.to], roots = true, append(roots, e.to)
			}
		}
	}
	return true, nil
}

// queue passes several times a call's memory through a list, whose first links are dead and lead to all the rest.
func queue(*guest.Call, int) (bool, error) {
	type link struct {
		next *link
		load []byte
	}
	tail := new(link)
	for range 2000 {
		tail.next = &link{load: make([]byte, 100<<10)}
		tail, sink = tail.next, tail
	}
	return true, nil
}

// juggle swaps two texts between a slice that a collection meets first and one that it meets last.
func juggle(*guest.Call, int) (bool, error) {
	type link struct {
		next  *link
		texts []string
	}
	count := 1 + rand.IntN(1) // unknown to the compiler, so that the copies are in bulk
	near, spare, chain := make([]string, count), make([]string, count), &link{texts: make([]string, count)}
	far := uintptr(unsafe.Pointer(&chain.texts[0]))
	near[0], chain.texts[0], sink = large(), large(), [...][]string{near, spare}
	for range 10_000 {
		chain = &link{next: chain}
	}
	for range 3000 {
		swap(near, far, spare)
		litter = make([]byte, 30<<10)
	}
	swap(near, far, spare)
	runtime.KeepAlive(chain)
	return near[0] == large() && *(*string)(unsafe.Pointer(far)) == large(), nil
}

var litter []byte

//go:noinline
func swap(near []string, at uintptr, spare []string) {
	far := unsafe.Slice((*string)(unsafe.Pointer(at)), len(near))
	copy(spare, near)
	copy(near, far)
	copy(far, spare)
	clear(spare)
}

func large() string { return strings.Repeat("x", 600<<10) }

// holders keeps texts in the heap, each only through something small.
func holders(*guest.Call, int) (bool, error) {
	buffered, asked, answered := make(chan string, 1), make(chan bool), make(chan string)
	buffered <- large()
	go func(text string) {
		<-asked
		answered <- text
	}(large())
	runtime.Gosched()
	made := reflect.New(reflect.StructOf([]reflect.StructField{{Name: "Texts", Type: reflect.ArrayOf(3000, reflect.TypeFor[string]())}})).Elem()
	made.Field(0).Index(2999).SetString(large())
	boxed, handle := new(string), unique.Make(large())
	*boxed = large()
	runtime.SetFinalizer(new([4]string), func(*[4]string) {})
	runtime.AddCleanup(boxed, func(int) {}, 0)
	faint := weak.Make(boxed)

	churn()
	asked <- true
	texts := []string{<-buffered, <-answered, made.Field(0).Index(2999).String(), handle.Value()}
	if text := faint.Value(); text != nil {
		texts = append(texts, *text)
	}
	if i := slices.IndexFunc(texts, func(text string) bool { return text != large() }); i >= 0 {
		return false, fmt.Errorf("text %d was freed", i)
	}
	if handle != unique.Make(large()) {
		return false, errors.New("one text has two handles")
	}
	return true, nil
}

// crowd makes 90 MiB of garbage beside 6 MB of small objects, which each collection must trace.
func crowd(*guest.Call, int) (bool, error) {
	type player struct {
		name   string
		scores [14]int
	}
	players := make([]*player, 45_000)
	for i := range players {
		players[i] = &player{name: strconv.Itoa(i), scores: [14]int{i}}
	}
	for range 90 << 10 {
		litter = make([]byte, 1<<10)
	}
	return players[len(players)-1].name == "44999", nil
}

func main() {}
