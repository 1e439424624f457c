package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// process is one run of a node.
type process struct {
	handle  *os.Process
	stopped chan struct{} // gets a value each time all its threads have stopped
	ended   chan struct{} // closed once it is gone
	status  syscall.WaitStatus
}

// spawn starts a node that can't outlive this process. The node holds the folder's lock with us.
func spawn(executable string, launch Launch, logPath string, lock *os.File) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	stdin, lifeline, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = stdin.Close() }()

	cmd := exec.Command(executable, "node", "--"+SupervisedFlag, "--name", launch.Self.Name)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = stdin, log, log, []*os.File{lock}
	// In a build with cgo, Pebble's cache is on the C heap, and glibc would keep several times its size.
	cmd.Env = append(os.Environ(), "MALLOC_ARENA_MAX=1", "MALLOC_MMAP_THRESHOLD_=131072")
	cmd.SysProcAttr = childAttributes()
	p := &process{stopped: make(chan struct{}, 1), ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		defer func() { _ = lifeline.Close() }()
		// Linux ties a child's death signal to the thread that started it, so this thread must last as long.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := startOnItsCores(cmd, launch.Self.Cores)
		p.handle = cmd.Process
		started <- err
		if err == nil {
			go sendLaunch(lifeline, launch)
			p.watch()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// sendLaunch can fail only if the node has ended, which watch reports.
func sendLaunch(lifeline io.Writer, launch Launch) { _ = json.NewEncoder(lifeline).Encode(launch) }

// watch uses wait4 because os.Process.Wait doesn't report stops.
func (p *process) watch() {
	defer close(p.ended)
	for {
		_, err := syscall.Wait4(p.handle.Pid, &p.status, syscall.WUNTRACED, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil || p.status.Exited() || p.status.Signaled():
			return
		default:
			select {
			case p.stopped <- struct{}{}:
			default:
			}
		}
	}
}

func (p *process) alive() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

func (p *process) signal(sig syscall.Signal) {
	if p.alive() {
		_ = p.handle.Signal(sig) // it may have just ended
	}
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.ended
}

// pause returns once no thread of the process runs. The process must not be known to be paused.
func (p *process) pause() {
	select {
	case <-p.stopped:
		// Someone else stopped it once. Waking it first makes sure that there is a new stop to wait for.
		p.signal(syscall.SIGCONT)
	default:
	}
	p.signal(syscall.SIGSTOP)
	select {
	case <-p.stopped:
	case <-p.ended:
	}
}

// fate describes how the process ended.
func (p *process) fate() string {
	if p.status.Signaled() {
		return "signal: " + p.status.Signal().String()
	}
	return fmt.Sprintf("exit status %d", p.status.ExitStatus())
}
