//go:build linux

package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var depth = flag.Int("depth", 0, "if set, syncs are asked for whatever is in flight, and up to this many split ones run at once")

// overlap times each request until its write, and all earlier ones, are durable.
func overlap() {
	type write struct {
		asked   []time.Time
		durable bool
	}
	fd, still := must(unix.Open(*file, unix.O_RDWR|unix.O_DIRECT, 0)), must(unix.Open(*file+"-still", unix.O_RDWR|unix.O_CREAT, 0o600))
	buffer := must(unix.Mmap(-1, 0, block, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	timer, event := must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)), must(unix.Eventfd(0, unix.EFD_NONBLOCK))
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(*depth), uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		panic(errno)
	}
	var mu sync.Mutex
	var waiting []time.Time
	var flying []write
	var ended uint64
	var out []byte
	request := new([8]uint64)
	submit := func(iocb [8]uint64) {
		*request, request[7] = iocb, 1|uint64(event)<<32
		if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
			panic(errno)
		}
	}
	start := func() {
		if n := ended + uint64(len(flying)); len(waiting) > 0 && len(flying) < *depth {
			flying, waiting = append(flying, write{asked: waiting}), nil
			submit([8]uint64{0: n, 2: 1 | uint64(fd)<<32, 3: uint64(uintptr(unsafe.Pointer(&buffer[0]))), 4: block, 5: n * block % size})
		}
	}
	onReadable(event, func() {
		mu.Lock()
		defer mu.Unlock()
		var results [8][4]uint64
		n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, 8, uintptr(unsafe.Pointer(&results)), 0, 0)
		for _, result := range results[:n] {
			if flying[result[0]-ended].durable = result[2] == 0; result[2] != 0 {
				submit([8]uint64{0: result[0], 2: 3 | uint64(still)<<32})
			}
		}
		for ; len(flying) > 0 && flying[0].durable; flying, ended = flying[1:], ended+1 {
			for _, asked := range flying[0].asked {
				out = fmt.Appendln(out, time.Since(asked).Microseconds(), 0)
			}
		}
		start()
	})
	onReadable(timer, func() {
		mu.Lock()
		defer mu.Unlock()
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(1 + int64(rand.ExpFloat64()*1e9 / *rate))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
		waiting = append(waiting, time.Now())
		start()
	})
	time.Sleep(time.Duration(*seconds * 1e9))
	mu.Lock()
	_, _ = os.Stdout.Write(out)
}
