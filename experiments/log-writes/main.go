//go:build linux

// Command log-writes times ways of making one 4 KiB block durable, from many processes that share a disk.
//
//	go run . -mode buffered|direct|dsync|aio|split -processes 100 -rate 250
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	mode      = flag.String("mode", "direct", "buffered, direct, dsync, aio, or split: aio with the flush asked of an unchanged file")
	processes = flag.Int("processes", 100, "")
	rate      = flag.Float64("rate", 250, "writes a second in each process")
	seconds   = flag.Float64("seconds", 5, "")
	file      = flag.String("file", "", "internal")
)

const block, size = 4096, 2 << 20

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	if flag.Parse(); *file != "" {
		child()
		return
	}
	dir := must(os.MkdirTemp("", "log-writes"))
	defer func() { _ = os.RemoveAll(dir) }()
	var mu sync.Mutex
	var wg sync.WaitGroup
	var took, held []int
	var cpu time.Duration
	for i := range *processes {
		f := must(os.Create(filepath.Join(dir, strconv.Itoa(i))))
		must(f.Write(make([]byte, size)))
		must(0, f.Sync())
	}
	kernel := kernelThreads()
	for i := range *processes {
		wg.Go(func() {
			cmd := exec.Command(os.Args[0], append(os.Args[1:], "-file", filepath.Join(dir, strconv.Itoa(i)))...)
			cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
			fields := strings.Fields(string(must(cmd.Output())))
			mu.Lock()
			defer mu.Unlock()
			cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
			for i := 0; i < len(fields); i += 2 {
				took, held = append(took, must(strconv.Atoi(fields[i]))), append(held, must(strconv.Atoi(fields[i+1])))
			}
		})
	}
	wg.Wait()
	slices.Sort(took)
	slices.Sort(held)
	n := len(took)
	fmt.Printf("%-8s %d writes; CPU each %d µs + %d in kernel threads; durable p50 %d p99 %d p99.9 %d µs; caller held p50 %d p99.9 %d max %d µs\n", *mode, n,
		cpu.Microseconds()/int64(n), (kernelThreads()-kernel).Microseconds()/int64(n), took[n/2], took[n*99/100], took[n*999/1000], held[n/2], held[n*999/1000], held[n-1])
}

// kernelThreads is the CPU time of the kernel's workers, which finish asynchronous writes.
func kernelThreads() (sum time.Duration) {
	for _, path := range must(filepath.Glob("/proc/[0-9]*/stat")) {
		text, _ := os.ReadFile(path)
		if f := strings.Fields(string(text[strings.LastIndex(string(text), ")")+1:])); len(f) > 12 && f[1] == "2" {
			sum += time.Duration(must(strconv.Atoi(f[12]))) * 10 * time.Millisecond
		}
	}
	return sum
}

// onReadable calls f at each edge, as a node's alarm does.
func onReadable(fd int, f func()) {
	raw := must(os.NewFile(uintptr(fd), "").SyscallConn())
	go func() { _ = raw.Read(func(uintptr) bool { f(); return false }) }()
}

func child() {
	if *depth > 0 {
		overlap()
		return
	}
	flags := map[string]int{"buffered": 0, "direct": unix.O_DIRECT, "dsync": unix.O_DIRECT | unix.O_DSYNC, "aio": unix.O_DIRECT | unix.O_DSYNC, "split": unix.O_DIRECT}[*mode]
	fd := must(unix.Open(*file, unix.O_RDWR|flags, 0))
	buffer := must(unix.Mmap(-1, 0, block, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	timer := must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
	var mu sync.Mutex
	var began time.Time
	var held time.Duration
	var offset int64
	var out []byte
	arm := func() {
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(1 + int64(rand.ExpFloat64()*1e9 / *rate))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
	done := func() {
		mu.Lock()
		defer mu.Unlock()
		out = fmt.Appendln(out, time.Since(began).Microseconds(), held.Microseconds())
		offset = (offset + block) % size
		arm()
	}
	start := func() {
		go func() {
			if must(unix.Pwrite(fd, buffer, offset)); flags&unix.O_DSYNC == 0 {
				must(0, unix.Fdatasync(fd))
			}
			done()
		}()
	}
	if *mode == "aio" || *mode == "split" {
		still := must(unix.Open(*file+"-still", unix.O_RDWR|unix.O_CREAT, 0o600))
		request := new([8]uint64) // struct iocb
		var context uintptr
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
			panic(errno)
		}
		event := must(unix.Eventfd(0, unix.EFD_NONBLOCK))
		onReadable(event, func() {
			var result [4]int64
			if n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, 1, uintptr(unsafe.Pointer(&result)), 0, 0); n == 1 {
				switch {
				case result[2] < 0:
					panic(result[2])
				case result[2] == block && *mode == "split":
					*request = [8]uint64{2: 3 | uint64(still)<<32, 7: 1 | uint64(event)<<32}
					if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
						panic(errno)
					}
				default:
					done()
				}
			}
		})
		start = func() {
			*request = [8]uint64{2: 1 | uint64(fd)<<32, 3: uint64(uintptr(unsafe.Pointer(&buffer[0]))), 4: block, 5: uint64(offset), 7: 1 | uint64(event)<<32}
			if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
				panic(errno)
			}
		}
	}
	first := true
	onReadable(timer, func() {
		mu.Lock()
		defer mu.Unlock()
		if first {
			first = false
			arm()
			return
		}
		began = time.Now()
		start()
		held = time.Since(began)
	})
	time.Sleep(time.Duration(*seconds * 1e9))
	mu.Lock()
	_, _ = os.Stdout.Write(out)
}
