// Goroutines that share nothing but the call, under a collector that runs all the time, and so lets them overtake each other.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"tagalong/guest"
)

var _ = guest.Define("goroutines", guest.Strict).
	Write("encode", guest.NoPlayers, together(encode)).
	Write("decode", guest.NoPlayers, together(decode)).
	Write("describe", guest.NoPlayers, together(describe)).
	Write("get", guest.NoPlayers, together(get)).
	Write("mixed", guest.NoPlayers, together(get, encode, decode)).
	Write("overtake", guest.NoPlayers, together(overtake)).
	Write("crowd", guest.NoPlayers, crowd)

const workers, rounds = 4, 30

// A step gives what it got, and what it would get alone.
type step func(c *guest.Call, worker, round int) (got, want string)

var texts [workers]string

func together(steps ...step) guest.Handler {
	return func(c *guest.Call) ([]byte, error) {
		for worker := range workers {
			texts[worker] = strings.Repeat(strconv.Itoa(worker), 100_000)
			c.Put(strconv.Itoa(worker), []byte(texts[worker]))
		}
		debug.SetGCPercent(1)
		var done sync.WaitGroup
		var failures [workers]error
		for worker := range workers {
			done.Add(1)
			go func() {
				defer done.Done()
				for round := range rounds {
					if got, want := steps[worker%len(steps)](c, worker, round); got != want {
						failures[worker] = fmt.Errorf("got %.40s; want %.40s", got, want)
					}
				}
			}()
		}
		done.Wait()
		var stats debug.GCStats
		if debug.ReadGCStats(&stats); stats.NumGC < 4 {
			return nil, fmt.Errorf("the collector ran only %d times", stats.NumGC)
		}
		return nil, errors.Join(failures[:]...)
	}
}

func get(c *guest.Call, worker, _ int) (got, want string) {
	value, _ := c.Get(strconv.Itoa(worker))
	return unsafe.String(&value[0], len(value)), texts[worker]
}

func encode(_ *guest.Call, worker, _ int) (got, want string) {
	text, _ := json.Marshal(texts[worker])
	return unsafe.String(&text[1], len(text)-2), texts[worker]
}

func decode(_ *guest.Call, worker, _ int) (got, want string) {
	var maps [200]map[string]int
	one := fmt.Sprintf(`{"n":%d}`, worker+1)
	_ = json.Unmarshal([]byte("["+strings.Repeat(one+",", len(maps)-1)+one+"]"), &maps)
	sum := 0
	for _, each := range maps {
		sum += each["n"]
	}
	return strconv.Itoa(sum), strconv.Itoa(len(maps) * (worker + 1))
}

// unseen has types that are made too late for initialization to describe them.
var unseen = func() (all [rounds]any) {
	for round := range all {
		fields := []reflect.StructField{{Name: "Price", Type: reflect.TypeFor[int]()}}
		for i := range 100 {
			fields = append(fields, reflect.StructField{Name: fmt.Sprintf("F%d_%d", round, i), Type: fields[0].Type, Tag: `json:",omitempty"`})
		}
		all[round] = reflect.Zero(reflect.StructOf(fields)).Interface()
	}
	return all
}()

func describe(_ *guest.Call, _, round int) (got, want string) {
	text, _ := json.Marshal(unseen[round])
	return string(text), `{"Price":0}`
}

//go:wasmimport tagalong_v1 json_encode
func hostEncode(shape, at unsafe.Pointer, flags uint32) int32

//go:wasmimport tagalong_v1 take
func hostTake(to unsafe.Pointer)

// overtake converts as a module of an earlier release did, when the collector ran before its take.
func overtake(*guest.Call, int, int) (got, want string) {
	boolShape, value, text := [8]uint64{1 | 1<<32}, true, make([]byte, 16)
	hostEncode(unsafe.Pointer(&boolShape), unsafe.Pointer(&value), 0)
	runtime.GC()
	hostTake(unsafe.Pointer(&text[0]))
	return string(text[:4]), "true"
}

//go:wasmimport tagalong_v1 get_value
func hostGet(key string) int32

// crowd has as many goroutines as its argument says ask for 512 KiB, before any takes its answer.
func crowd(c *guest.Call) ([]byte, error) {
	count, err := strconv.Atoi(string(c.Argument()))
	room := make([]byte, 512<<10)
	c.Put("large", room)
	var asked, done sync.WaitGroup
	asked.Add(count)
	done.Add(count)
	for range count {
		go func() {
			defer done.Done()
			hostGet("large")
			asked.Done()
			asked.Wait()
			hostTake(unsafe.Pointer(&room[0]))
		}()
	}
	done.Wait()
	return nil, err
}

func main() {}
