package stripe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// ReadFrame returns the next message, which the caller owns. It calls Flush before it waits. An error closes the link.
func (l *Link) ReadFrame() ([]byte, error) { return l.ReadFrameInto(nil) }

// ReadFrameInto is ReadFrame that may use buffer for a message that fits its capacity.
func (l *Link) ReadFrameInto(buffer []byte) ([]byte, error) {
	frame, err := l.readMessage(buffer)
	if err != nil {
		l.closeWithError(err)
		l.releaseResources()
		return nil, context.Cause(l.ctx)
	}
	return frame, nil
}

func (l *Link) readMessage(buffer []byte) ([]byte, error) {
	for l.stream == nil {
		frame, isControl, err := l.base.ReadFrameOrControl(buffer)
		if !isControl {
			return frame, err
		}
		isReceivingStream, err := l.handleControlFrame(frame)
		if err != nil {
			return nil, err
		}
		if isReceivingStream {
			l.stream = transport.NewStreamReader(linkStream{l}, l.base.GetOptions())
			go func() { l.closeWithError(l.receiveBulkMessages()) }()
		}
	}
	frame, err := l.stream.ReadFrameInto(buffer)
	if !errors.Is(err, ErrBulkMessageReady) {
		return frame, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writable.Broadcast()
	return l.core.TakeBulkMessage(), l.closeErr
}

func (l *Link) handleControlFrame(frame []byte) (isReceivingStream bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closeErr != nil {
		return false, l.closeErr
	}
	err = l.core.HandleControlFrame(frame, time.Now())
	l.scheduleTimer()
	return l.core.IsReceivingStream(), err
}

// receiveBulkMessages replaces the caller of ReadFrame as the base connection's reader, until an error.
func (l *Link) receiveBulkMessages() error {
	options := l.base.GetOptions()
	if options.OnProgress != nil {
		options.OnProgress = l.addBulkProgress
	}
	options.IdleTimeout = l.core.GetBaseIdleTimeout() // It is constant.
	l.base.SetOptions(options)
	for {
		frame, isControl, err := l.base.ReadFrameOrControl(nil)
		if isControl {
			_, err = l.handleControlFrame(frame)
		} else if err == nil {
			l.addBulkMessage(frame)
		}
		if err != nil {
			return err
		}
	}
}

// addBulkMessage blocks until the previous bulk message is taken.
func (l *Link) addBulkMessage(message []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.closeErr == nil && l.core.HasBulkMessage() {
		l.writable.Wait()
	}
	l.core.AddBulkMessage(message)
	l.readable.Signal()
}

func (l *Link) addBulkProgress(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bulkProgressBytes += byteCount
	l.readable.Signal()
}

// serveStripe uses conn in both directions until the link ends.
func (l *Link) serveStripe(conn *transport.Conn) {
	defer conn.Close()
	context.AfterFunc(l.ctx, conn.Close)
	l.mutex.Lock()
	l.core.AddStripe(linkConn{conn, l}, time.Now())
	l.scheduleTimer()
	l.mutex.Unlock()
	for buffer := make([]byte, maxSegmentBytes); ; {
		frame, err := conn.ReadFrameInto(buffer)
		var readDelay time.Duration
		if err == nil {
			readDelay, err = l.addSegment(frame)
		}
		if err != nil {
			l.closeWithError(fmt.Errorf("read a stripe: %w", err))
			return
		}
		time.Sleep(readDelay)
	}
}

// addSegment blocks until frame is within the window.
func (l *Link) addSegment(frame []byte) (readDelay time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; l.closeErr == nil; l.writable.Wait() {
		readDelay, err = l.core.AddSegment(frame, time.Now())
		if errors.Is(err, ErrWindowFull) {
			continue
		}
		// Most parity arrives after its group has been read, and then needs no wakeup.
		if l.core.reassembler.hasNextSegment() || l.core.reassembler.findNextGroup() != nil {
			l.readable.Signal()
		}
		return readDelay, err
	}
	return 0, l.closeErr
}

// linkStream is the blocking form of Core.ReadStream.
type linkStream struct{ link *Link }

func (s linkStream) Read(buffer []byte) (int, error) {
	l := s.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for hasFlushed := false; l.closeErr == nil; {
		if byteCount := l.bulkProgressBytes; byteCount > 0 {
			l.bulkProgressBytes = 0
			l.callUnlocked(func() { l.onProgress(byteCount) })
		}
		byteCount, err := l.core.ReadStream(buffer)
		switch {
		case !errors.Is(err, transport.ErrWouldBlock):
			// Blocked readers are a whole window ahead, so they need not wake for every segment.
			if position := &l.core.reassembler; position.readOffset == 0 && position.readSequence%MaxStripeCount == 0 {
				l.writable.Broadcast()
			}
			return byteCount, err
		case !hasFlushed:
			hasFlushed = true
			l.callUnlocked(l.Flush)
		case l.closeErr == nil && l.bulkProgressBytes == 0:
			l.readable.Wait()
		}
	}
	return 0, l.closeErr
}
