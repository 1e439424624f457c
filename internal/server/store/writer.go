package store

import (
	"errors"
	"syscall"
	"time"
)

// errRefused is how the kernel says that it can't make a write in the way that was asked.
const errRefused = syscall.EINVAL

type watcher = func(fd int, timeout time.Duration, ready func()) (forget func(), err error)

// writer makes one write at a time durable, without holding up its caller.
type writer struct {
	files  [2]*logFile
	wake   func()
	async  *asyncIO // nil where the system lacks it
	queued bool     // the write in flight is async's
	result chan error

	// The write in flight.
	file   int
	data   []byte
	offset int64
}

func newWriter(files [2]*logFile, real bool, watch watcher, wake func()) *writer {
	w := &writer{files: files, wake: wake, result: make(chan error, 1)}
	if real && watch != nil {
		w.async = newAsyncIO(files, watch, wake)
	}
	return w
}

// start keeps data until the write has ended. A write that lengthens its file can't be asynchronous.
func (w *writer) start(file int, data []byte, offset int64, inPlace bool) {
	w.file, w.data, w.offset = file, data, offset
	if w.queued = inPlace && w.async != nil && w.async.submit(file, data, offset); !w.queued {
		go w.writePlainly()
	}
}

func (w *writer) writePlainly() {
	_, err := w.files[w.file].WriteAt(w.data, w.offset)
	if err == nil {
		err = w.files[w.file].SyncData()
	}
	w.result <- err
	w.wake()
}

// ended reports the outcome of the write in flight, once.
func (w *writer) ended(wait bool) (bool, error) {
	if w.queued {
		ended, err := w.async.reap(wait)
		if !errors.Is(err, errRefused) {
			return ended, err
		}
		// A file system that opens for direct I/O may still refuse it, as for a device with larger blocks. It says so only now.
		w.close()
		w.async = nil
		w.start(w.file, w.data, w.offset, false)
	}
	if !wait && len(w.result) == 0 {
		return false, nil
	}
	return true, <-w.result
}

func (w *writer) close() {
	if w.async != nil {
		w.async.close()
	}
}
