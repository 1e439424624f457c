//go:build linux

// Command own-poller prices one wake-up: idle processes echo a byte over TCP, each waiting in another way, side by side.
//
//	go run . -rate 1000
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	rate    = flag.Float64("rate", 1000, "messages a second to each process")
	each    = flag.Int("processes", 3, "for each way")
	seconds = flag.Float64("seconds", 8, "")
	way     = flag.String("way", "", "internal")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	if flag.Parse(); *way != "" {
		echo()
		return
	}
	ways := []string{"go", "nested", "blocking", "raw"}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	var conns []net.Conn
	var children []*exec.Cmd
	for i := range *each * len(ways) {
		cmd := exec.Command(os.Args[0], "-way", ways[i%len(ways)])
		conns = append(conns, must(net.Dial("tcp", listener.Addr().String())))
		far := must(listener.Accept())
		file := must(far.(*net.TCPConn).File())
		cmd.ExtraFiles, cmd.Env, cmd.Stderr = []*os.File{file}, append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
		must(0, cmd.Start())
		children = append(children, cmd)
	}
	sent := make([]int64, len(ways))
	for end, next := time.Now().Add(time.Duration(*seconds*1e9)), time.Now(); next.Before(end); {
		for next = next.Add(time.Duration(rand.ExpFloat64() * 1e9 / *rate / float64(len(conns)))); time.Now().Before(next); {
		}
		i := rand.IntN(len(conns))
		must(conns[i].Write([]byte{1}))
		sent[i%len(ways)]++
	}
	cpu, switches := make([]time.Duration, len(ways)), make([]int64, len(ways))
	for i, cmd := range children {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		usage := cmd.ProcessState.SysUsage().(*syscall.Rusage)
		cpu[i%len(ways)] += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		switches[i%len(ways)] += usage.Nvcsw + usage.Nivcsw
	}
	for i, name := range ways {
		fmt.Printf("%-8s %5.1f µs and %.2f context switches a message\n", name, float64(cpu[i].Microseconds())/float64(sent[i]), float64(switches[i])/float64(sent[i]))
	}
}

func echo() {
	const socket = 3
	must(0, unix.SetNonblock(socket, true))
	var buffer [64]byte
	answer := func() bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, socket, uintptr(unsafe.Pointer(&buffer)), 64, 0, 0, 0)
		if errno == 0 {
			_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, socket, uintptr(unsafe.Pointer(&buffer)), n, 0, 0, 0)
		}
		return errno == 0
	}
	inGosPoller := func(fd int, f func()) {
		_ = must(os.NewFile(uintptr(fd), "").SyscallConn()).Read(func(uintptr) bool { f(); return false })
	}
	if *way == "go" {
		inGosPoller(socket, func() {
			for answer() {
			}
		})
	}
	epoll := must(unix.EpollCreate1(0))
	must(0, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN}))
	event := new(unix.EpollEvent)
	wait := func(call func(_, _, _, _, _, _, _ uintptr) (_, _ uintptr, _ unix.Errno), ms uintptr) {
		if n, _, _ := call(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(event)), 1, ms, 0, 0); n == 1 {
			answer()
		}
	}
	for {
		switch *way {
		case "nested":
			must(0, unix.SetNonblock(epoll, true))
			inGosPoller(epoll, func() { wait(unix.RawSyscall6, 0) })
		case "blocking":
			wait(unix.Syscall6, 25)
		case "raw":
			wait(unix.RawSyscall6, 25)
		}
	}
}
