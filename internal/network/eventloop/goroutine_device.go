package eventloop

import (
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// deviceBufferBytes bounds each of a goroutineDevice's two buffers.
const deviceBufferBytes = transport.MinBytesPerTimeout

// goroutineDevice is the device of any net.Conn. One goroutine blocks in Read, and one in Write.
type goroutineDevice struct {
	tcp net.Conn
	// The loop signals inputConsumed and outputAdded, and closes both channels at the end.
	inputConsumed, outputAdded chan struct{}

	mutex sync.Mutex
	// The reading goroutine refills input once it is empty. The writing one empties output once all of it is written.
	input, output     []byte
	readErr, writeErr error
}

func newGoroutineDevice(tcp net.Conn) *goroutineDevice {
	return &goroutineDevice{tcp: tcp, inputConsumed: make(chan struct{}, 1), outputAdded: make(chan struct{}, 1)}
}

// getRawConn returns nil if tcp has no descriptor.
func getRawConn(tcp net.Conn) syscall.RawConn {
	if conn, hasDescriptor := tcp.(syscall.Conn); hasDescriptor {
		if raw, err := conn.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

func (d *goroutineDevice) GetRawConn() syscall.RawConn { return getRawConn(d.tcp) }

func (d *goroutineDevice) start(owner *socket) error {
	_ = d.tcp.SetDeadline(time.Time{}) // The first read detects a closed connection.
	loop := owner.conn.loop
	go d.runReads(func() { loop.Post(owner.markReadable) })
	go d.runWrites(func() { loop.Post(owner.markWritable) })
	return nil
}

func (d *goroutineDevice) runReads(notifyLoop func()) {
	buffer := make([]byte, deviceBufferBytes)
	for isOpen := true; isOpen; {
		byteCount, err := d.tcp.Read(buffer)
		if byteCount == 0 && err == nil {
			continue
		}
		d.mutex.Lock()
		d.input, d.readErr = buffer[:byteCount], err
		d.mutex.Unlock()
		notifyLoop()
		if err != nil {
			return
		}
		_, isOpen = <-d.inputConsumed
	}
}

func (d *goroutineDevice) runWrites(notifyLoop func()) {
	for range d.outputAdded {
		d.mutex.Lock()
		data := d.output
		d.mutex.Unlock()
		_, err := d.tcp.Write(data)
		d.mutex.Lock()
		d.output, d.writeErr = d.output[:0], err
		d.mutex.Unlock()
		notifyLoop()
	}
	_ = d.tcp.Close()
}

func (d *goroutineDevice) Read(buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case len(d.input) > 0:
		byteCount := copy(buffer, d.input)
		d.input = d.input[byteCount:]
		if len(d.input) == 0 {
			signalChannel(d.inputConsumed)
		}
		return byteCount, nil
	case d.readErr != nil:
		return 0, d.readErr
	default:
		return 0, transport.ErrWouldBlock
	}
}

func (d *goroutineDevice) Write(data []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.writeErr != nil:
		return 0, d.writeErr
	case len(d.output) > 0:
		return 0, transport.ErrWouldBlock
	default:
		d.output = append(d.output, data[:min(len(data), deviceBufferBytes)]...)
		signalChannel(d.outputAdded)
		return len(d.output), nil
	}
}

// close lets the bytes that Write has accepted leave first, as a kernel does.
func (d *goroutineDevice) close() {
	const lingerTimeout = time.Second
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.inputConsumed)
	close(d.outputAdded)
	d.input, d.readErr, d.writeErr = nil, net.ErrClosed, net.ErrClosed
	if len(d.output) == 0 {
		_ = d.tcp.Close()
	} else {
		_ = d.tcp.SetWriteDeadline(time.Now().Add(lingerTimeout))
	}
}
